#include "order/settings.hpp"

#include "base/error.hpp"
#include "model/legend.hpp"
#include "order/code.hpp"
#include "order/delta.hpp"
#include "tagwarden/codec.hpp"

namespace tw::order {

Bytes pack_settings(const std::vector<history::NewSettings>& settings) {
  const Bytes plain = to_bytes(settings);
  if (plain.size() > history::most_state_bytes) {
    throw Error("the changed settings of one shard would take {} bytes, and the limit is {} MiB",
                plain.size(), history::most_state_bytes >> 20U);
  }
  return compress(plain);
}

std::vector<history::NewSettings> unpack_settings(const ShardSpec& shard, ByteView packed) {
  auto settings = from_bytes<std::vector<history::NewSettings>>(expand(packed));
  for (const history::NewSettings& each : settings) {
    if (each.federate >= shard.federates.size())
      throw DecodeError("a setting is for no federate of the shard");
    const FederateSpec& planned = shard.federates[each.federate];
    if (!may_replace_live(planned.maxwait, each.maxwait) ||
        (each.in_use_since != 0 && (!planned.seat || planned.is_in_pool())) ||
        (!has_live_params(shard, planned) && each.params != planned.params))
      throw DecodeError(fmt::format("{} cannot take such a setting while it runs", planned.name));
  }
  return settings;
}

bool has_live_params(const ShardSpec& shard, const FederateSpec& federate) {
  return shard.types[federate.type].kind != abi::Kind::ingress && federate.command_period == Duration{};
}

bool may_replace_live(const Maxwait& planned, const Maxwait& wanted) {
  if (to_bytes(planned) == to_bytes(wanted)) return true;
  return (planned.initial == forever) == (wanted.initial == forever) &&
         (planned.least == forever) == (wanted.least == forever) && Duration{} <= wanted.least &&
         wanted.least <= wanted.initial && wanted.initial <= wanted.most && wanted.leeway >= Duration{};
}

history::SharedSettings shared_settings_of(const Plan& plan) {
  const Retention& retention = plan.shards.front().retention;
  history::SharedSettings shared{retention.replay_window, retention.quota_bytes};
  shared.least_window = retention.least_window;
  shared.incidents = retention.incidents;
  shared.black_box = retention.black_box;
  for (const Budget& budget : plan.budgets) shared.budgets.push_back(budget.within);
  for (const Legend::Ancestry& ancestry : make_legend(plan).ancestries)
    shared.planned_waits.push_back(ancestry.planned_wait);
  return shared;
}

void take_edition(Plan& plan, const history::Edition& edition) {
  if (edition.version == 0) return;
  for (const history::EditionPart& part : edition.parts) {
    ShardSpec& shard = plan.shards.at(part.shard);
    for (history::NewSettings& settings : unpack_settings(shard, part.packed)) {
      shard.federates[settings.federate].maxwait = settings.maxwait;
      shard.federates[settings.federate].latest_start = settings.latest_start;
      if (std::optional<SeatSpec>& seat = shard.federates[settings.federate].seat;
          seat && settings.in_use_since != 0)
        seat->is_spare = false;
      shard.federates[settings.federate].params = std::move(settings.params);
    }
  }
  for (ShardSpec& shard : plan.shards) {
    shard.retention.replay_window = edition.shared.replay_window;
    shard.retention.least_window = edition.shared.least_window;
    shard.retention.incidents = edition.shared.incidents;
    shard.retention.black_box = edition.shared.black_box;
    shard.retention.quota_bytes = edition.shared.quota_bytes;
  }
  for (std::size_t budget = 0; budget < plan.budgets.size(); ++budget)
    plan.budgets[budget].within = edition.shared.budgets.at(budget);
}

void adopt(State& state, const history::NewSettings& note) {
  Member& member = state.members.at(note.federate);
  std::unique_ptr<history::OwnSettings>& own = state.own_settings[note.federate];
  if (!own) {
    const FederateSpec& planned = state.spec.federates[note.federate];
    own = std::make_unique<history::OwnSettings>(history::OwnSettings{planned.maxwait, planned.params});
  }
  member.maxwait = note.maxwait.in_place_of(own->maxwait, member.maxwait);
  if (std::optional<Duration>& chosen = member.open_tag.maxwait)
    chosen = std::clamp(*chosen, note.maxwait.least, note.maxwait.most);
  own->maxwait = note.maxwait;
  set_latest_start(member, own->latest_start = note.latest_start);
  state.has_leeway |= note.maxwait.leeway > Duration{};

  std::erase_if(own->next, [&](const history::NextParams& next) { return next.from >= note.from; });
  if (note.params != (own->next.empty() ? own->params : own->next.back().params))
    own->next.push_back({note.from, note.params});
  member.has_next_params = !own->next.empty();
}

void set_latest_start(Member& member, Duration planned) {
  member.latest_start = planned;
  for (const Input& input : member.inputs)
    member.latest_start = std::min(member.latest_start, input.absent_after);
}

bool has_due_params(const State& state, std::uint32_t federate, Time tag) {
  const Member& member = state.members[federate];
  // Both phases of a tag have the same params.
  return member.has_next_params && !member.open && state.own_settings[federate]->next.front().from <= tag;
}

const Bytes& latest_params(const State& state, std::uint32_t federate) {
  const history::OwnSettings* own = state.own_settings[federate].get();
  return own != nullptr && !own->next.empty() ? own->next.back().params : state.params_of(federate);
}

const Bytes& params_at(const State& state, std::uint32_t federate, Time tag) {
  if (!has_due_params(state, federate, tag)) return state.params_of(federate);
  const std::vector<history::NextParams>& next = state.own_settings[federate]->next;
  return std::prev(std::ranges::upper_bound(next, tag, {}, &history::NextParams::from))->params;
}

std::optional<Failure> take_due_params(State& state, std::uint32_t federate, Time tag) {
  if (!has_due_params(state, federate, tag)) return std::nullopt;
  Member& member = state.members[federate];
  history::OwnSettings& own = *state.own_settings[federate];
  const auto later = std::ranges::upper_bound(own.next, tag, {}, &history::NextParams::from);
  own.params = std::move(std::prev(later)->params);
  own.next.erase(own.next.begin(), later);
  member.has_next_params = !own.next.empty();
  return member.instance && member.health == Health::sound ? renew_instance(state, federate) : std::nullopt;
}

}  // namespace tw::order
