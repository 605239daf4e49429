#include "order/settings.hpp"

#include <ranges>

#include "base/error.hpp"
#include "history/compressed.hpp"
#include "history/subscribers.hpp"
#include "model/legend.hpp"
#include "tagwarden/codec.hpp"

namespace tw::order {

Bytes pack_settings(const std::vector<history::NewSettings>& settings) {
  const Bytes plain = to_bytes(settings);
  if (plain.size() > history::most_state_bytes) {
    throw Error("the changed settings of one shard would take {} bytes, and the limit is {} MiB",
                plain.size(), history::most_state_bytes >> 20U);
  }
  return history::compress(plain);
}

std::vector<history::NewSettings> unpack_settings(const ShardSpec& shard, ByteView packed) {
  auto settings = from_bytes<std::vector<history::NewSettings>>(history::expand(packed));
  for (history::NewSettings& each : settings) {
    if (each.federate >= shard.federates.size())
      throw DecodeError("a setting is for no federate of the shard");
    const FederateSpec& planned = shard.federates[each.federate];
    // An edition from before format 6 states the params of every federate that it has.
    std::erase_if(each.stretches, [&](const history::Stretch& stretch) {
      return !has_schedule(shard, planned) &&
             stretch.binding == history::Binding{unknown_code, planned.params};
    });
    if (!may_replace_live(planned.maxwait, each.maxwait) ||
        (each.in_use_since != 0 && (!planned.seat || planned.is_in_pool())) ||
        (!has_schedule(shard, planned) && !each.stretches.empty()))
      throw DecodeError(fmt::format("{} cannot take such a setting while it runs", planned.name));
  }
  return settings;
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
      const auto is_confirmed = [](const history::Stretch& each) {
        return each.until == forever && each.binding;
      };
      auto stretches = std::views::reverse(settings.stretches);
      if (const auto last = std::ranges::find_if(stretches, is_confirmed);
          last != stretches.end() && last->binding->params)
        shard.federates[settings.federate].params = std::move(*last->binding->params);
    }
  }
  for (ShardSpec& shard : plan.shards) {
    shard.retention.replay_window = edition.shared.replay_window;
    shard.retention.least_window = edition.shared.least_window;
    shard.retention.incidents = edition.shared.incidents;
    shard.retention.black_box = edition.shared.black_box;
    shard.retention.quota_bytes = edition.shared.quota_bytes;
    shard.subscribers = history::edited_subscribers(shard, edition.shared.subscribers);
  }
  for (std::size_t budget = 0; budget < plan.budgets.size(); ++budget)
    plan.budgets[budget].within = edition.shared.budgets.at(budget);
}

void adopt(State& state, const history::NewSettings& note) {
  Member& member = state.members.at(note.federate);
  std::unique_ptr<history::OwnSettings>& own = state.own_settings[note.federate];
  if (!own) {
    const FederateSpec& planned = state.spec.federates[note.federate];
    own = std::make_unique<history::OwnSettings>(history::OwnSettings{planned.maxwait});
  }
  member.maxwait = note.maxwait.in_place_of(own->maxwait, member.maxwait);
  if (std::optional<Duration>& chosen = member.open_tag.maxwait)
    chosen = std::clamp(*chosen, note.maxwait.least, note.maxwait.most);
  own->version = note.version;
  own->maxwait = note.maxwait;
  set_latest_start(member, own->latest_start = note.latest_start);
  state.has_leeway |= note.maxwait.leeway > Duration{};
}

void set_latest_start(Member& member, Duration planned) {
  member.latest_start = planned;
  for (const Input& input : member.inputs)
    member.latest_start = std::min(member.latest_start, input.absent_after);
}

}  // namespace tw::order
