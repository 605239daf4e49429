#include "shard/lead/overdue_credit.hpp"

namespace tw::shard {
namespace {

/// However little is granted, work that has got to `position` stands still only for a while, and then gains
/// on the clock. Returns how far it may go now, if it could go to `least` so long ago.
Time at_least_speed(Time least, Duration passed, Time position) {
  return std::clamp(least + passed + passed / 8, position - OverdueCredit::patience,
                    position + 2 * OverdueCredit::reach);
}

}  // namespace

OverdueCredit::OverdueCredit(const LeaderParts& parts, order::Engine& engine, Links& links,
                             std::size_t budget, bool has_deadlines)
    : parts_(parts),
      engine_(engine),
      links_(links),
      budget_(budget),
      has_deadlines_(has_deadlines),
      federates_(parts.state.members.size()),
      senders_(parts.spec.inbound.size()) {
  for (std::uint32_t link = 0; link < senders_.size(); ++link)
    link_of_.insert(link_of_.end(), parts.spec.inbound[link].imports.size(), link);
}

void OverdueCredit::count(std::size_t bytes) {
  if (bytes == 0) return;
  uncommitted_.push_back({parts_.gate.open_index(), bytes});
  uncommitted_bytes_ += bytes;
}

bool OverdueCredit::allow() {
  for (; !uncommitted_.empty() && uncommitted_.front().index <= parts_.gate.released();
       uncommitted_.pop_front())
    uncommitted_bytes_ -= uncommitted_.front().bytes;
  const bool commits_keep_up = uncommitted_bytes_ < budget_;
  engine_.hold_ticks_after(commits_keep_up ? forever : least_);
  return commits_keep_up || parts_.engine.horizon() < least_;
}

// A link's messages are taken in as they come, so only their sender can put the overdue ones off.
bool OverdueCredit::note_live_work(bool is_unfinished, Duration now) {
  unfinished_since_ = is_unfinished ? std::min(unfinished_since_, now) : forever;
  const bool is_pressed = has_deadlines_ && unfinished_since_ < now - history::hold_tolerance;
  return std::exchange(is_pressed_, is_pressed) != is_pressed && hears_overdue_;
}

void OverdueCredit::review(Duration now) {
  const Duration passed = now - std::exchange(reviewed_at_, now);
  if (front_ != forever) {
    for (Federate& federate : federates_) federate.reader = forever;
  }
  measure_queues(now);
  least_ = front_ == forever ? Time::min()
                             : at_least_speed(least_, passed, std::max(parts_.engine.horizon(), Time{}));
  note_arrivals();
  const bool has_grants = note_grants(now);
  if (!std::exchange(had_limits_, false) && !has_grants && !is_crowded()) return;
  for (std::uint32_t federate = 0; federate < federates_.size(); ++federate) {
    const Time limit = next_limit(federate, passed);
    had_limits_ |= limit != forever || federates_[federate].least != Time::min();
    if (std::exchange(federates_[federate].limit, limit) != limit) engine_.limit_overdue(federate, limit);
  }
}

void OverdueCredit::measure_queues(Duration now) {
  const Time overdue = overdue_before();
  std::size_t queued = 0;
  front_ = forever;
  for (Sender& sender : senders_) sender.reader = forever;
  for (std::size_t position = 0; position < federates_.size(); ++position) {
    const order::Member& member = parts_.state.members[position];
    if (member.floor.time >= overdue || member.quarantined) continue;
    const Tag event = member.next_event();
    if (event.time >= overdue || parts_.state.is_past_stop(event)) continue;
    Federate& federate = federates_[position];
    if (std::exchange(federate.event, event.time) != event.time ||
        event.time > std::min(parts_.engine.horizon(), federate.limit))
      federate.since = now;
    if (now > federate.since + patience) continue;
    front_ = std::min(front_, event.time);
    queued += note_queues(member, event.time);
  }
  through_ = queued >= (is_crowded() ? 1 : budget_) ? reach_from(front_) : forever;
}

std::size_t OverdueCredit::note_queues(const order::Member& member, Time event) {
  std::size_t bytes = 0;
  for (const order::Input& input : member.inputs) {
    if (input.queue.empty()) continue;
    bytes += input.queue.size_in_bytes();
    const std::uint32_t writer = parts_.state.channels[input.channel].writer;
    Time& reader = writer != none ? federates_[writer].reader
                                  : senders_[link_of_[input.channel - parts_.spec.own_channels()]].reader;
    reader = std::min(reader, event);
  }
  return bytes;
}

void OverdueCredit::note_arrivals() {
  hears_overdue_ = false;
  for (std::uint32_t link = 0; link < senders_.size(); ++link) {
    Time& oldest = senders_[link].oldest;
    if (!is_pressed_) oldest = forever;
    if (const Time came = links_.inbound(link).take_oldest_arrival(); came < overdue_before())
      oldest = std::min(oldest, came);
    hears_overdue_ |= oldest != forever;
  }
}

bool OverdueCredit::note_grants(Duration now) {
  bool any = false;
  for (const link::Outbound& link : links_.exports().links()) {
    const std::optional<link::Grant> grant = link.grant(now);
    if (!grant || !grant->limit || (has_deadlines_ && !grant->limit->binds_deadlines)) continue;
    any = true;
    for (const Channel channel : link.spec().channels) {
      Time& granted = federates_[parts_.state.channels[channel].writer].granted;
      granted = std::min(granted, grant->limit->through);
    }
  }
  return any;
}

Time OverdueCredit::next_limit(std::uint32_t position, Duration passed) {
  Federate& federate = federates_[position];
  const Time local = is_crowded() ? reach_from(federate.reader) : forever;
  Time limit = std::min(local, std::exchange(federate.granted, forever));
  if (limit == forever && federate.least == Time::min()) return forever;
  const order::Member& member = parts_.state.members[position];
  // No backlog may hold a tag past its maxwait.
  if (member.maxwait != forever) limit = forever;
  // Nor can a reader time this federate out for a tag that is bound.
  limit = std::max(limit, parts_.tables.lease.bound);
  const Time now = parts_.engine.now();
  const Time event = std::min(member.next_event().time, now);
  // One that is near the clock, and nearer than to its reader, would soon be live, and fill that queue
  // anyway.
  if (limit != forever && now - event < std::min(event - limit, patience))
    limit = member.inputs.empty() ? local : forever;
  federate.least = event < overdue_before() ? at_least_speed(federate.least, passed, event) : Time::min();
  return std::max(limit, federate.least);
}

}  // namespace tw::shard
