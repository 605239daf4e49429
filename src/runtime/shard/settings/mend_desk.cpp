#include "shard/settings/mend_desk.hpp"

namespace tw::shard {

std::optional<Time> MendDesk::stuck_at(std::uint32_t federate) const {
  const order::State& state = parts_.state;
  if (!order::has_schedule(parts_.spec, parts_.spec.federates[federate])) return std::nullopt;
  if (const std::optional<Time> tag = sinks_.stuck_at(federate)) return tag;
  if (const auto failure = state.quarantined.find(federate); failure != state.quarantined.end())
    return std::max(failure->second.tag.time, order::handler_time(state, federate, parts_.engine.now()));
  const auto wait = binder_.waiting().find(federate);
  return wait == binder_.waiting().end() ? std::nullopt : std::optional{wait->second.tag};
}

std::optional<protocol::Refused> MendDesk::objection_to(const protocol::Mend::Cure& cure) const {
  if (cure.federate >= parts_.spec.federates.size()) return {{.reason = "the shard has no such federate"}};
  if (!stuck_at(cure.federate)) return std::nullopt;
  const order::FoundType found = binder_.find(cure.federate, cure.module);
  if (found.misfit) return {{.reason = found.misfit->reason}};
  if (found.type != nullptr) return std::nullopt;
  return {{.temporary = true,
           .reason = fmt::format("the leader of shard {} has not loaded the module {}", parts_.spec.id,
                                 code_name(cure.module))}};
}

void MendDesk::add_rebinds(const protocol::Mend::Cure& cure, Time stuck, protocol::Mended& mended) const {
  const history::Schedule& schedule = parts_.state.schedules[cure.federate];
  if (cure.stuck_in && cure.stuck_in != schedule.at(stuck).module) return;
  const Bytes& planned = parts_.spec.federates[cure.federate].params;
  for (history::Rebind& span : schedule.as_rebinds(cure.federate)) {
    const history::Binding before = span.binding;
    if (!cure.params) {
      if (before.module == schedule.at(stuck).module) span.binding.module = cure.module;
    } else if (span.from <= stuck && stuck < span.until) {
      span.binding = history::Binding::of(cure.module, *cure.params, planned);
    }
    span.is_mend = true;
    if (span.binding != before) mended.spans.push_back({before, std::move(span)});
  }
}

std::variant<protocol::Mended, protocol::Refused> MendDesk::mend(const protocol::Mend& asked) {
  protocol::Mended mended;
  for (const protocol::Mend::Cure& cure : asked.cures) {
    if (std::optional<protocol::Refused> objection = objection_to(cure)) return std::move(*objection);
    if (const std::optional<Time> stuck = stuck_at(cure.federate)) add_rebinds(cure, *stuck, mended);
  }
  for (const auto& [before, rebind] : mended.spans) {
    binder_.introduce(rebind.binding.module);
    parts_.note(rebind);
  }
  return mended;
}

}  // namespace tw::shard
