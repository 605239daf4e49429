#include "shard/settings/ingress_types.hpp"

#include "model/name_table.hpp"

namespace tw::shard {

IngressTypes::IngressTypes(const LeaderParts& parts) : parts_(parts), longest_(parts.spec.types.size()) {
  follow_claims();
}

void IngressTypes::follow_claims() {
  for (std::uint32_t position = 0; position < longest_.size(); ++position) {
    const abi::TypeInfo& type = parts_.spec.types[position];
    if (type.kind == abi::Kind::ingress)
      longest_[position] = longest_version(parts_.spec, position, type.outputs.front(), parts_.tables.claims);
  }
}

bool IngressTypes::puts_off(const history::Session& session, std::uint64_t number, std::uint64_t through) {
  PutOff& own = put_off_[session.name];
  if (own.holder != session.holder || number > own.through) own = {session.holder, through, ++doubts_};
  return own.doubt > settled_;
}

void IngressTypes::settle(std::uint64_t doubts) {
  settled_ = std::max(settled_, doubts);
  std::erase_if(put_off_, [this](const auto& each) { return !parts_.tables.sessions.contains(each.first); });
}

}  // namespace tw::shard
