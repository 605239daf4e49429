#include "node/witness.hpp"

#include "base/text.hpp"
#include "node/logging.hpp"
#include "skew/text.hpp"

namespace tw::node {

void Witness::start() {
  if (!around_.options.releases.empty()) releases_.emplace(around_.options.releases);
}

Time Witness::release_time() {
  // Under a rehearsed skew the correction only makes up for that.
  return clock_.unskewed() + (clock_.is_skewed() ? Duration{} : around_.clock.correction());
}

void Witness::released(const ShardSpec& shard, std::uint32_t federate, Tag tag, Time at,
                       shard::Totals& totals) {
  recorder_.released(shard, federate, tag.time, at - tag.time, totals);
  record_release({shard.id, federate, tag.time, at});
}

void Witness::record_release(const history::ReleaseSample& sample) {
  if (!releases_) return;
  try {
    releases_->record(sample);
  } catch (const std::exception& error) {
    spdlog::warn("release times are no longer recorded, so the report will count misses: {}", error.what());
    releases_.reset();
  }
}

void Witness::serving(const ShardSpec& shard, bool serving) {
  spdlog::info("{} shard {}", serving ? "leads" : "no longer leads", shard.id);
  recorder_.set_serving(shard, serving);
  around_.overseer.shard_serving(shard.id, serving);
}

void Witness::stop_requested(const ShardSpec& shard, std::uint32_t federate) {
  spdlog::info("{} asks the federation to stop", shard.federates[federate].name);
}

void Witness::stop_unattended(const ShardSpec& shard, Tag stop, std::uint64_t number) {
  spdlog::info("this node sees the stop of shard {} through", shard.id);
  around_.overseer.see_stop_through(stop, number);
}

void Witness::quarantined(const ShardSpec& shard, const history::Quarantine& quarantine) {
  spdlog::error("{} is quarantined at {}: {}", shard.federates[quarantine.federate].name,
                to_text(quarantine.tag), quarantine.reason);
}

void Witness::bar_dated(const ShardSpec& shard, std::uint32_t federate, order::BarDate date) {
  around_.containment.legacy().date_verdict(shard.federates[federate].id, date);
}

void Witness::unbarred(const ShardSpec& shard, std::uint32_t federate) {
  around_.containment.legacy().pardon(shard.federates[federate].id);
}

void Witness::warn(const ShardSpec& shard, const std::string& text) {
  spdlog::warn("shard {}: {}", shard.id, text);
}

void Witness::moved(const ShardSpec& shard, const history::Move& move) {
  const std::shared_ptr<const NodeMap> nodes = around_.station.nodes.get();
  spdlog::info("shard {}: the copy on {} moves to {} ({})", shard.id, nodes->name_of(move.from),
               nodes->name_of(move.to), move.cause_text());
}

void Witness::clock_alarm(const skew::Alarm& alarm) {
  const std::shared_ptr<const NodeMap> nodes = around_.station.nodes.get();
  spdlog::log(alarm.raised ? spdlog::level::warn : spdlog::level::info,
              "{}: {} is {} this host, {} max_skew of {}", alarm.raised ? "clock alarm" : "clock alarm over",
              nodes->name_of(alarm.peer.node), skew::to_text(alarm.peer.offset),
              alarm.raised ? "past" : "within", to_text(nodes->cluster().max_skew));
}

void Witness::clock_far_off(bool far_off) {
  if (!far_off) return spdlog::info("this host's clock is near its peers' again, so it goes back to work");
  spdlog::error(
      "this host's clock is more than {} from most of its peers', so it does no work until that is set right",
      to_text(skew::far_off));
}

}  // namespace tw::node
