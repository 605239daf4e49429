#include "client/stop_tally.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <ranges>
#include <tuple>

#include "base/text.hpp"

namespace tw::client {
namespace {

/// Tags that go this many times slower than the clock come no nearer to a stop.
constexpr int slowest_headway = 100;
/// A longer time without any gain was a wait or one slow step, and says nothing of the pace.
constexpr Duration longest_crawl = std::chrono::milliseconds{100};
/// A queue that grows by less may only be wavering.
constexpr std::uint64_t least_growth_bytes = 64 << 10;

using protocol::Ending;

/// Until this long before its tag, a stop is known only to its coordinator. So it cannot stand in the way of
/// an earlier one, or be left behind by a crash.
constexpr Duration notice = std::chrono::seconds{2};

}  // namespace

StopTally::StopTally(const std::vector<bool>& makes_every_tick, ShardId decider, std::optional<Tag> at,
                     Duration lead)
    : shards_(makes_every_tick.size()),
      decider_(decider),
      tag_(at),
      is_given_(at.has_value()),
      waiting_(is_given_),
      lead_(lead),
      longest_lead_(std::max(4 * lead, notice)) {
  for (ShardId shard = 0; shard < shards_.size(); ++shard)
    shards_[shard].must_agree = makes_every_tick[shard];
}

StopTally::StopTally(const std::vector<bool>& makes_every_tick, ShardId decider, AtOnce at_once)
    : StopTally(makes_every_tick, decider, at_once.earliest, {}) {
  only_ = at_once.number;
  waiting_ = false;
  at_once_ = true;
}

void StopTally::connected(ShardId shard, const protocol::ShardStatus& status) {
  if (!tag_) tag_ = ahead_of(status);
  hear(status);
  shards_[shard].in_reach = true;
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
  if (decided_.number == 0 && !is_given_) tag_ = ahead_of(status);
  if (std::exchange(decided_, told).number != told.number) forget_looks();
  if (!told.tag || told.tag == tag_ || waiting_) return;
  // A stop that is already under way is joined, so that it is not moved for nothing.
  if (told.has_taken_place || !has_proposed_) {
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
  if (shard == decider_) {
    if (!decided_.tag && !at_once_ && !can_take_place()) return protocol::GetStatus{.brief = true};
    const Ending reached = ending();
    const auto awaits_client = [this](const Shard& each) {
      return awaits_clients_ && each.status.awaits_client;
    };
    const bool is_done = awaits_only_shards_
                             ? confirmed_ == shards_.size()
                             : reached == Ending::complete && std::ranges::none_of(shards_, awaits_client);
    if (decided_.has_taken_place || ((hurried_ || is_done) && all_have_agreed()))
      return protocol::ConcludeStop{*tag_, reached, decided_.number};
  }
  if (decided_.has_taken_place) return protocol::GetStatus{.brief = true, .stopping = true};
  if ((shard == decider_ || decided_.tag == tag_) && (!agrees(asked.status) || has_yet_to_agree(shard))) {
    asked.proposed = tag_;
    has_proposed_ = true;
    return protocol::StopAt{*tag_, at_once_ || hurried_, decided_.number};
  }
  if (at_rest_ < shards_.size() || asked.confirmed_in == round_)
    return protocol::GetStatus{.stopping = true, .gives_up_on_clients = awaits_only_shards_};
  asked.confirming_in = round_;
  return protocol::ConfirmStatus{};
}

void StopTally::answered(ShardId shard, const protocol::ShardStatus& status) {
  hear(status);
  if (status.stop_number == decided_.number && !decided_.has_taken_place && !waiting_) {
    const bool passed = status.furthest > *tag_ || status.now >= tag_->time;
    if (status.stop > tag_) {
      raise(*status.stop);
    } else if (shards_[shard].proposed == tag_ && status.stop != tag_ && passed && !at_once_ && !hurried_) {
      raise(std::max(ahead_of(status), tag_->next()));
      lead_ = std::min(lead_ * 2, longest_lead_);
    }
  }
  observe(shards_[shard], status);
}

void StopTally::hurry() {
  hurried_ = true;
  if (std::exchange(waiting_, false)) tag_ = Tag{};
}

bool StopTally::has_yet_to_agree(ShardId shard) const {
  if (shard == decider_) return !decided_.tag || decided_.tag != tag_;
  return shards_[shard].must_agree && !shards_[shard].agreed;
}

bool StopTally::is_any_late(const std::set<FederateId>& ports) const {
  return std::ranges::any_of(shards_, [&](const Shard& shard) {
    return std::ranges::any_of(shard.status.late_ports,
                               [&](FederateId port) { return ports.contains(port); });
  });
}

bool StopTally::all_have_agreed() const {
  return std::ranges::none_of(std::views::iota(std::size_t{}, shards_.size()),
                              [this](ShardId shard) { return has_yet_to_agree(shard); });
}

bool StopTally::can_take_place() const {
  return std::ranges::all_of(std::views::iota(std::size_t{}, shards_.size()), [this](ShardId shard) {
    return shards_[shard].in_reach || (shard != decider_ && !has_yet_to_agree(shard));
  });
}

Ending StopTally::ending() const {
  if (confirmed_ < shards_.size()) return Ending::suspended;
  if (std::ranges::all_of(shards_, &Shard::drained)) return Ending::complete;
  bool awaits_client = false;
  for (const Shard& shard : shards_) {
    if (!shard.status.quarantined.empty()) return Ending::suspended;
    awaits_client |= shard.status.awaits_client;
  }
  return awaits_client ? Ending::awaits_clients : Ending::suspended;
}

std::optional<protocol::StopOutcome> StopTally::outcome() const {
  if (!decided_.has_taken_place || !decided_.tag || is_moot()) return std::nullopt;
  return protocol::StopOutcome{*decided_.tag, decided_.ending};
}

void StopTally::observe(Shard& shard, const protocol::ShardStatus& status) {
  note_headway(shard.record, status);
  const bool unchanged = agrees(status) && status.activity == shard.status.activity;
  const bool at_rest = (status.at_rest && agrees(status)) || (shard.at_rest && unchanged);
  if (at_rest != shard.at_rest || !unchanged) begin_round();
  at_rest_ += static_cast<std::size_t>(at_rest) - static_cast<std::size_t>(shard.at_rest);
  shard.at_rest = at_rest;
  shard.agreed |= status.stop_agreed && agrees(status);
  shard.status = status;
  if (status.at_rest && shard.confirming_in == round_ && shard.confirmed_in != round_) {
    shard.confirmed_in = round_;
    shard.drained = status.drained;
    if (++confirmed_ <= most_confirmed_) return;
    most_confirmed_ = confirmed_;
    ++headway_;
  }
}

void StopTally::note_headway(Record& record, const protocol::ShardStatus& status) {
  if (!agrees(status)) return;
  bool nearer = status.drained && !std::exchange(record.drained, true);
  if (const Time done = std::min(status.now - status.lag, tag_->time); done > record.done_before) {
    // A cycle with a delay of nanoseconds gains a little at every look, and would take hours. A dense backlog
    // gains as little, but shrinks.
    const Duration taken = status.now - record.gained_at.value_or(status.now);
    nearer |= done == tag_->time ||
              done - record.done_before >= std::min(taken, longest_crawl) / slowest_headway ||
              status.queued_bytes < record.queued_bytes;
    record.done_before = done;
    record.gained_at = status.now;
    if (nearer || status.queued_bytes > record.queued_bytes + least_growth_bytes)
      record.queued_bytes = status.queued_bytes;
  }
  // Until then a backlog may still grow.
  if (record.done_before >= tag_->time && status.lag == Duration{}) {
    Index backlog = 0;
    for (const protocol::Backlog& each : status.backlogs)
      backlog += each.subscriber.empty() ? each.entries : 0;
    nearer |= backlog < record.backlog;
    record.backlog = std::min(record.backlog, backlog);
  }
  if (nearer) ++headway_;
}

void StopTally::raise(Tag tag) {
  tag_ = tag;
  raised_ = true;
  forget_looks();
}

void StopTally::forget_looks() {
  for (Shard& shard : shards_) shard.at_rest = shard.agreed = false;
  at_rest_ = 0;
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
  if (known.at_rest && known.status.drained) return lines;
  for (const history::Quarantine& quarantine : known.status.quarantined) {
    lines.push_back(fmt::format("shard {} has a federate in quarantine since {}: {}", shard,
                                to_text(quarantine.tag), quarantine.reason));
  }
  for (const protocol::Wait& wait : known.status.waits) lines.push_back(describe(wait));
  if (lines.empty() && known.status.now < Time{}) {
    lines.push_back(fmt::format("shard {} waits for tag 0, which is {} ahead", shard,
                                to_text(std::chrono::ceil<std::chrono::seconds>(-known.status.now))));
  } else if (lines.empty()) {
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
