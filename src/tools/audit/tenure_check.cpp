#include "audit/tenure_check.hpp"

namespace tw::audit {

void TenureCheck::restore(const history::Snapshot& snapshot) {
  ports_[snapshot.federate] = {snapshot.tenure.value_or(history::Tenure{})};
}

void TenureCheck::on(const history::Tenure& tenure) {
  Port& port = ports_[tenure.federate];
  const auto flag = [&](std::string_view what, Tag tag, std::string_view fault) {
    scene_.flag(Promise::content, "{} signed {} at {}, {}", scene_.name(tenure.federate), what, to_text(tag),
                fault);
  };
  if (tenure.is_on()) {
    if (port.tenure.is_on()) {
      flag("on", tenure.first, "though it had not signed off");
    } else if (tenure.first < std::max(port.tenure.floor(), Tag{ceiling_})) {
      flag("on", tenure.first, "where it had promised to be silent");
    }
  } else if (tenure.last < port.floor) {
    flag("off", tenure.last, "before its last message");
  }
  port.tenure = tenure;
}

void TenureCheck::on(const history::Emit& emit, std::uint32_t writer) {
  if (scene_.wiring.kind(writer) != abi::Kind::ingress ||
      emit.channel != scene_.wiring.federate(writer).outputs[0].first_channel)
    return;
  Port& port = ports_[writer];
  port.floor = emit.tag.next();
  if (port.tenure.is_on() && emit.tag >= port.tenure.first) return;
  scene_.flag(Promise::content, "{} emitted at {}, when it was signed off", scene_.name(writer),
              to_text(emit.tag));
}

}  // namespace tw::audit
