#include "simulation/tampering.hpp"

#include <numeric>

#include "order/settings.hpp"

namespace tw::simulation {
namespace {

using namespace std::chrono_literals;

/// One shard's trial lasts too long, or its confirmed tags begin late.
void shift_spans(World& world, history::Edition& edition) {
  if (edition.parts.empty()) return;
  history::EditionPart& part = edition.parts[world.dice.below(edition.parts.size())];
  std::vector<history::NewSettings> all = order::unpack_settings(world.shards()[part.shard], part.packed);
  for (history::NewSettings& settings : all) {
    for (history::Stretch& stretch : settings.stretches) {
      if (stretch.version == edition.version && stretch.binding)
        (stretch.until == forever ? stretch.from : stretch.until) += 100ms;
    }
  }
  part.packed = order::pack_settings(all);
}

/// The whole shard waits for the decision, from now on.
void hold_all(World& world, ShardId shard, history::SettingsHold& hold) {
  hold.federates.resize(world.shards()[shard].federates.size());
  std::iota(hold.federates.begin(), hold.federates.end(), 0);
  hold.from = world.now() + 20ms;
}

}  // namespace

void tamper(World& world, apply::Leaders::Requests& requests) {
  for (auto& [shard, request] : requests) {
    if (!world.dice.one_in(2)) continue;
    if (auto* decision = std::get_if<protocol::DecideSettings>(&request))
      shift_spans(world, decision->edition);
    if (auto* asked = std::get_if<protocol::HoldForSettings>(&request)) hold_all(world, shard, asked->hold);
  }
}

}  // namespace tw::simulation
