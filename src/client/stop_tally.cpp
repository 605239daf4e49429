#include "client/stop_tally.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "base/text.hpp"

namespace tw::client {

StopTally::StopTally(std::size_t shards, std::optional<Tag> at, Duration lead)
    : shards_(shards),
      tag_(at),
      lead_(lead),
      longest_lead_(std::max<Duration>(4 * lead, std::chrono::seconds{2})) {}

void StopTally::connected(ShardId shard, const protocol::ShardStatus& status) {
  // A stop that is already under way is joined, so that it is not moved for nothing.
  if (!tag_) tag_ = std::min(ahead_of(status), status.stop.value_or(Tag::never()));
  shards_[shard].confirming_in = 0;
  observe(shards_[shard], status);
}

protocol::Request StopTally::ask(ShardId shard) {
  Shard& asked = shards_[shard];
  const bool confirms = drained_ == shards_.size() && asked.confirmed_in != round_;
  asked.confirming_in = confirms ? round_ : 0;
  asked.proposed = asked.status.stop == tag_ ? std::nullopt : tag_;
  if (asked.proposed) return protocol::StopAt{*tag_, at_once_};
  if (confirms) return protocol::ConfirmStatus{};
  return protocol::GetStatus{.stopping = true};
}

void StopTally::answered(ShardId shard, const protocol::ShardStatus& status) {
  // A proposal that did not stick may only have been overwritten by another coordinator's. Then it is
  // repeated.
  const bool passed = status.furthest > *tag_ || status.now >= tag_->time;
  if (status.stop > tag_) {
    raise(*status.stop);
  } else if (shards_[shard].proposed == tag_ && status.stop != tag_ && passed && !at_once_) {
    raise(std::max(ahead_of(status), tag_->next()));
    lead_ = std::min(lead_ * 2, longest_lead_);
  }
  observe(shards_[shard], status);
}

void StopTally::observe(Shard& shard, const protocol::ShardStatus& status) {
  note_headway(shard.record, status);
  const bool unchanged = status.stop == tag_ && status.activity == shard.status.activity;
  const bool drained = (status.drained && status.stop == tag_) || (shard.drained && unchanged);
  if (drained != shard.drained || !unchanged) begin_round();
  drained_ += static_cast<std::size_t>(drained) - static_cast<std::size_t>(shard.drained);
  shard.drained = drained;
  shard.status = status;
  if (status.drained && shard.confirming_in == round_ && shard.confirmed_in != round_) {
    shard.confirmed_in = round_;
    if (++confirmed_ <= most_confirmed_) return;
    most_confirmed_ = confirmed_;
    ++headway_;
  }
}

void StopTally::note_headway(Record& record, const protocol::ShardStatus& status) {
  if (status.stop != tag_) return;
  Record best = record;
  best.drained |= status.drained;
  best.done_before = std::max(best.done_before, std::min(status.now - status.lag, tag_->time));
  // Until then a backlog may still grow.
  if (best.done_before >= tag_->time && status.lag == Duration{}) {
    Index backlog = 0;
    for (const protocol::Backlog& each : status.backlogs)
      backlog += each.subscriber.empty() ? each.entries : 0;
    best.backlog = std::min(best.backlog, backlog);
  }
  if (std::exchange(record, best) != best) ++headway_;
}

void StopTally::raise(Tag tag) {
  tag_ = tag;
  raised_ = true;
  for (Shard& shard : shards_) shard.drained = false;
  drained_ = 0;
  begin_round();
}

void StopTally::begin_round() {
  ++round_;
  confirmed_ = 0;
}

Tag StopTally::ahead_of(const protocol::ShardStatus& status) const {
  return {later_by(std::max({status.now, status.furthest.time, Time{}}), lead_)};
}

std::vector<std::string> StopTally::obstacles(ShardId shard) const {
  const Shard& known = shards_[shard];
  std::vector<std::string> lines;
  if (known.drained && known.status.drained) return lines;
  for (const history::Quarantine& quarantine : known.status.quarantined) {
    lines.push_back(fmt::format("shard {} has a federate in quarantine since {}: {}", shard,
                                to_text(quarantine.tag), quarantine.reason));
  }
  for (const protocol::Wait& wait : known.status.waits) lines.push_back(describe(wait));
  if (lines.empty()) {
    lines.push_back(fmt::format("shard {} {}", shard,
                                known.status.stop != tag_ ? "has not agreed to the stop tag"
                                : known.status.now <= tag_->time
                                    ? "has not reached the stop tag"
                                    : "has work or unacknowledged messages left"));
  }
  return lines;
}

std::string describe(const protocol::Wait& wait) {
  return fmt::format("{} holds {}, waiting for {}{}", wait.federate, to_text(wait.tag), wait.source,
                     wait.ever_heard ? "" : " (never heard from)");
}

}  // namespace tw::client
