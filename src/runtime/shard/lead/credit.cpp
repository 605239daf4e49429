#include "shard/lead/credit.hpp"

#include "protocol/client_frames.hpp"

namespace tw::shard {
namespace {

/// What overdue work may have uncommitted, and queued. More would only slow the work that it waits for.
constexpr std::size_t overdue_budget = Credit::budget / 10;
constexpr Duration reach = OverdueCredit::reach;
/// How far past its oldest event a full shard goes on, and takes messages from a client that it waits for.
constexpr Duration reach_at_quota = longest_catch_up;

/// A review looks at every federate, and must leave the thread to a catch-up.
constexpr Duration review_spacing_a_federate = std::chrono::microseconds{2};

}  // namespace

Credit::Credit(const LeaderParts& parts, order::Engine& engine, Links& links, const Trimmer& trimmer)
    : parts_(parts),
      engine_(engine),
      links_(links),
      trimmer_(trimmer),
      has_deadlines_(parts.spec.realtime || std::ranges::any_of(parts.spec.federates,
                                                                [](const FederateSpec& one) {
                                                                  return one.maxwait.least != forever;
                                                                })),
      overdue_(parts, engine, links, overdue_budget, has_deadlines_),
      uses_(parts.spec.inbound.size()),
      feeds_(parts.spec.subscribers.size()) {
  grant_links();
}

bool Credit::has_room() const { return parts_.gate.uncommitted_bytes() < budget; }

bool Credit::allow_overdue() { return overdue_.allow() && parts_.gate.uncommitted_bytes() < budget / 2; }

void Credit::note_live_work(bool is_unfinished, Duration now) {
  if (overdue_.note_live_work(is_unfinished, now)) grant_links();
}

Duration Credit::review_at() const {
  if (!overdue_.is_needed() && !full_) return forever;
  if (parts_.engine.activity() == reviewed_activity_) return reviewed_at_ + reach;
  return reviewed_at_ +
         std::max(history::hold_tolerance, std::ssize(parts_.state.members) * review_spacing_a_federate);
}

void Credit::review(Duration now) {
  const std::size_t uncommitted = parts_.gate.uncommitted_bytes();
  reviewed_bytes_ = std::min(reviewed_bytes_, uncommitted);
  if (now < std::min(review_at(), reviewed_at_ + reach / 2) &&
      uncommitted - reviewed_bytes_ < overdue_budget / 2)
    return;
  reviewed_at_ = now;
  reviewed_bytes_ = uncommitted;
  reviewed_activity_ = parts_.engine.activity();
  full_ = trimmer_.at_quota();
  oldest_ = full_ ? parts_.engine.oldest_event().time : forever;
  overdue_.review(now);
  note_feeds();
  grant_links();
  const Tag last = last_tag_at_quota(now);
  paused_after_ = has_deadlines_ ? Tag::never() : last;
  engine_.pause_after(paused_after_);
}

// Half of the budget is shared equally, and half by what each link has lately had committed. So the windows
// follow the rates, and stand still while commits do.
void Credit::grant_links() {
  std::uint64_t all = 0;
  for (std::uint32_t link = 0; link < uses_.size(); ++link) {
    const std::uint64_t total = links_.inbound(link).committed_bytes();
    all += uses_[link].lately += total - std::exchange(uses_[link].total, total);
  }
  // No event waits at a stop, and a sender without bytes could not drain.
  const bool is_stuck_full = oldest_ < overdue_.overdue_before() && !parts_.engine.reached_stop();
  for (std::uint32_t link = 0; link < uses_.size(); ++link) {
    const Time through = is_stuck_full ? OverdueCredit::reach_from(oldest_) : overdue_.through(link);
    link::Grant grant{
        static_cast<std::uint32_t>(budget / 2 / uses_.size() + budget / 2 * uses_[link].lately / (all + 1))};
    if (through != forever) {
      const link::Inbound::Progress heard = links_.inbound(link).progress();
      // A link that is held must be served from its sender's log, and holds up its punctual channels too.
      if (heard.known > through && (is_stuck_full || !has_deadlines_)) grant.bytes = 0;
      // A link that is not ahead does not fill the queues, and a limit would cost it a round trip each time.
      if (grant.bytes == 0 || heard.newest > through)
        grant.limit = {through, has_deadlines_ && !is_stuck_full};
    }
    if (grant.bytes > 0 && overdue_.pause(link) < (grant.limit ? through : forever))
      grant.limit = {overdue_.pause(link), true};
    links_.inbound(link).set_grant(grant);
    if (all > overdue_budget) uses_[link].lately /= 2;
  }
}

void Credit::note_feeds() {
  const Index since = std::exchange(reviewed_index_, parts_.gate.open_index());
  for (std::size_t subscriber = 0; subscriber < feeds_.size(); ++subscriber) {
    const std::uint64_t messages =
        parts_.state.channels[parts_.spec.subscribers[subscriber].channel].messages;
    if (messages != feeds_[subscriber].messages) feeds_[subscriber] = {messages, since};
  }
}

/// `forever` if every reader outside the shard has taken all up to that entry. Nothing if one has not, and
/// does not say that it waits for an earlier tag.
std::optional<Time> Credit::readers_wait_at(Index index) const {
  for (std::size_t subscriber = 0; subscriber < feeds_.size(); ++subscriber) {
    if (parts_.tables.subscribers[subscriber].index < std::min(index, feeds_[subscriber].newest))
      return std::nullopt;
  }
  return parts_.tables.sinks_done < index ? std::nullopt
                                          : links_.exports().held_back_for(index, reviewed_at_);
}

Index Credit::taken_up_to(Index index) const {
  Index sum = std::min(parts_.tables.sinks_done, index);
  for (const history::Receipt& receipt : parts_.tables.outbound) sum += std::min(receipt.clear, index);
  for (const history::Cursor& cursor : parts_.tables.subscribers) sum += std::min(cursor.index, index);
  return sum;
}

// Tags up to those already sent are still run, since a receiver may need them before it can take any more.
Tag Credit::last_tag_at_quota(Duration now) {
  if (!full_) {
    mark_.reset();
    readers_wait_at_.reset();
    return Tag::never();
  }
  const Tag own{later_by(oldest_, reach_at_quota)};
  if (mark_ && now < mark_->due) return own;
  if (mark_) {
    const Index taken = taken_up_to(mark_->released);
    if (std::exchange(mark_->taken, taken) != taken) mark_->moved_at = now;
    readers_wait_at_ = readers_wait_at(mark_->released);
    if (readers_wait_at_ != forever) return std::min(own, mark_->sent_before);
  }
  mark_ = {.released = parts_.gate.released(), .due = now + link::keepalive, .moved_at = now};
  for (const order::Member& member : parts_.state.members)
    mark_->sent_before = std::max(mark_->sent_before, member.floor);
  return own;
}

std::optional<std::string> Credit::refusal(const protocol::Publish& request) const {
  // A backlog that waits for this very client would never drain without it.
  const auto is_waited_for = [&] {
    const Time oldest = std::min(parts_.engine.oldest_event().time, readers_wait_at_.value());
    const std::vector<FederateSpec>& federates = parts_.spec.federates;
    ByteView items = request.items;
    for (std::size_t left = request.count; left > 0 && oldest < parts_.engine.now(); --left) {
      const std::uint32_t port = protocol::take_item(items).federate;
      if (port < federates.size() && federates[port].ingress.client_tags &&
          parts_.engine.next_ingress_tag(port).time <= oldest + reach_at_quota)
        return true;
    }
    return false;
  };
  if (trimmer_.at_quota() && !(readers_wait_at_ && is_waited_for())) {
    return fmt::format("shard {}: {}: a receiver or a durable subscriber is far behind", parts_.spec.id,
                       trimmer_.describe_quota());
  }
  if (has_room()) return std::nullopt;
  return fmt::format("shard {} cannot commit as fast as it is sent messages{}", parts_.spec.id,
                     parts_.log.disk_full() ? ": its disk is full" : "");
}

}  // namespace tw::shard
