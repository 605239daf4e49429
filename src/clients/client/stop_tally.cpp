#include "client/stop_tally.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <tuple>

#include "base/text.hpp"

namespace tw::client {
namespace {

/// Until this long before its tag, a stop is known only to its coordinator. So it cannot stand in the way of
/// an earlier one, or be left behind by a crash.
constexpr Duration notice = std::chrono::seconds{2};

}  // namespace

StopTally::StopTally(std::size_t shards, ShardId decider, std::optional<Tag> at, Duration lead)
    : shards_(shards),
      decider_(decider),
      tag_(at),
      is_given_(at.has_value()),
      waiting_(is_given_),
      lead_(lead),
      longest_lead_(std::max(4 * lead, notice)) {}

StopTally::StopTally(std::size_t shards, ShardId decider, AtOnce at_once)
    : shards_(shards),
      decider_(decider),
      only_(at_once.number),
      tag_(at_once.earliest),
      is_given_(true),
      at_once_(true) {}

void StopTally::connected(ShardId shard, const protocol::ShardStatus& status) {
  if (!tag_) tag_ = ahead_of(status);
  hear(status);
  shards_[shard].confirming_in = 0;
  observe(shards_[shard], status);
}

void StopTally::hear(const protocol::ShardStatus& status) {
  if (waiting_) waiting_ = later_by(status.now, std::max(notice, lead_)) < tag_->time;
  const protocol::DecidedStop& told = status.decided_stop;
  // A leader that has been deposed may know less than an earlier answer did.
  if (told.number == 0 || std::tuple{told.number, told.has_taken_place, told.tag} <
                              std::tuple{decided_.number, decided_.has_taken_place, decided_.tag})
    return;
  if (decided_.number == 0 && !is_given_ && !suspended_) tag_ = ahead_of(status);
  if (std::exchange(decided_, told).number != told.number) forget_looks();
  if (!told.tag || told.tag == tag_ || waiting_) return;
  // A stop that is already under way is joined, so that it is not moved for nothing.
  if (told.has_taken_place || (!has_proposed_ && !suspended_)) {
    tag_ = told.tag;
    forget_looks();
  } else if (told.tag > tag_) {
    raise(*told.tag);
  }
}

bool StopTally::agrees(const protocol::ShardStatus& status) const {
  return status.stop == tag_ && status.stop_number == decided_.number;
}

protocol::Request StopTally::ask(ShardId shard) {
  Shard& asked = shards_[shard];
  asked.confirming_in = 0;
  asked.proposed.reset();
  if (waiting_ || decided_.number == 0 || is_moot()) return protocol::GetStatus{.brief = true};
  const bool drained = confirmed_ == shards_.size();
  if (shard == decider_ && (drained || suspended_ || decided_.has_taken_place))
    return protocol::ConcludeStop{*tag_, drained, decided_.number};
  if (decided_.has_taken_place) return protocol::GetStatus{.brief = true, .stopping = true};
  const bool is_decided = decided_.tag == tag_;
  if (shard == decider_ ? !is_decided || !agrees(asked.status) : is_decided && !agrees(asked.status)) {
    asked.proposed = tag_;
    has_proposed_ = true;
    return protocol::StopAt{*tag_, at_once_, decided_.number};
  }
  if (drained_ < shards_.size() || asked.confirmed_in == round_) return protocol::GetStatus{.stopping = true};
  asked.confirming_in = round_;
  return protocol::ConfirmStatus{};
}

void StopTally::answered(ShardId shard, const protocol::ShardStatus& status) {
  hear(status);
  if (status.stop_number == decided_.number && !decided_.has_taken_place && !waiting_) {
    const bool passed = status.furthest > *tag_ || status.now >= tag_->time;
    if (status.stop > tag_) {
      raise(*status.stop);
    } else if (shards_[shard].proposed == tag_ && status.stop != tag_ && passed && !at_once_) {
      raise(std::max(ahead_of(status), tag_->next()));
      lead_ = std::min(lead_ * 2, longest_lead_);
    }
  }
  observe(shards_[shard], status);
}

void StopTally::hurry() {
  at_once_ = true;
  if (std::exchange(waiting_, false)) tag_ = Tag{};
}

void StopTally::suspend() {
  suspended_ = true;
  if (decided_.has_taken_place) return;
  if (std::exchange(waiting_, false)) tag_ = Tag{};
  // A shard that has not halted runs on until its node exits, and none of that may fall into the gap.
  for (const Shard& shard : shards_) {
    if (!shard.status.serving) continue;
    const Tag reach = shard.status.stop.value_or(ahead_of(shard.status));
    if (reach > tag_) raise(reach);
  }
}

std::optional<protocol::StopOutcome> StopTally::outcome() const {
  if (!decided_.has_taken_place || !decided_.tag || is_moot()) return std::nullopt;
  return protocol::StopOutcome{*decided_.tag, decided_.complete};
}

void StopTally::observe(Shard& shard, const protocol::ShardStatus& status) {
  note_headway(shard.record, status);
  const bool unchanged = agrees(status) && status.activity == shard.status.activity;
  const bool drained = (status.drained && agrees(status)) || (shard.drained && unchanged);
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
  if (!agrees(status)) return;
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
  forget_looks();
}

void StopTally::forget_looks() {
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
                                !agrees(known.status) ? "has not agreed to the stop tag"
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
