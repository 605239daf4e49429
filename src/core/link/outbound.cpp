#include "link/outbound.hpp"

#include <algorithm>

#include "base/error.hpp"

namespace tw::link {
namespace {

constexpr std::uint64_t live_window = std::uint64_t{16} << 20U;
/// Smaller, so that a backlog reaches the receiver in portions that do not hold up its live work.
constexpr std::uint64_t backlog_window = std::uint64_t{2} << 20U;
constexpr std::size_t small_parcel = std::size_t{16} << 10U;
constexpr Duration first_hello_retry = std::chrono::milliseconds{10};

/// Sorts single-channel frontiers, and joins equal neighbours.
void join_runs(std::vector<FrontierRun>& runs) {
  const auto before = [](const FrontierRun& a, const FrontierRun& b) {
    return a.first != b.first ? a.first < b.first : a.frontier > b.frontier;
  };
  if (!std::is_sorted(runs.begin(), runs.end(), before)) std::sort(runs.begin(), runs.end(), before);
  std::size_t kept = 0;
  for (const FrontierRun single : runs) {
    const std::uint32_t end = kept == 0 ? 0 : runs[kept - 1].first + runs[kept - 1].count;
    if (single.first < end) continue;
    if (kept > 0 && single.first == end && single.frontier == runs[kept - 1].frontier) {
      ++runs[kept - 1].count;
    } else {
      runs[kept++] = single;
    }
  }
  runs.resize(kept);
}

}  // namespace

Outbound::Outbound(const OutboundLinkSpec& spec, Epoch epoch, const Tenure& tenure, history::Receipt& receipt,
                   Wire& wire)
    : spec_(spec),
      epoch_(epoch),
      tenure_(tenure),
      receipt_(receipt),
      wire_(wire),
      furthest_sent_(epoch - 1),
      last_message_(epoch - 1),
      hello_retry_(first_hello_retry) {}

bool Outbound::still_has(const history::LinkPosition& position, const storage::Log& log) const {
  if (position.uncommitted == 0 || position.index + 1 < log.first()) return true;
  return position.index <= log.last() && log.term_at(position.index) == position.term;
}

void Outbound::receive(WorkerAddress from, Subscribe subscribe, const storage::Log& log, Duration now) {
  const history::LinkPosition& position = subscribe.position;
  if (position.uncommitted > position.index || position.committed() > subscribe.seen)
    throw DecodeError("a subscription contradicts itself");
  check_ranges(subscribe.overtaken, subscribe.seen);
  if (subscribe.seen > furthest_sent_) {
    return wire_.found_behind(fmt::format("shard {} has seen its entries {} to {}, and it no longer has them",
                                          spec_.to, furthest_sent_ + 1, subscribe.seen));
  }
  if (position.term > tenure_.term)
    return wire_.found_behind(fmt::format("shard {} has heard from a later leader", spec_.to));
  const bool rewinds = !still_has(position, log);
  const bool lost_repayment =
      !subscribe.overtaken.empty() && subscribe.overtaken.front().after < receipt_.clear;
  if ((!rewinds && position.index < receipt_.position) || lost_repayment ||
      subscribe.session.receiver < session_.receiver) {
    return wire_.send(from, spec_.to, Ahead{receipt_, session_.receiver, tenure_.term});
  }
  // The receiver hears nothing. The next parcel's serial will show it whether any was lost.
  if (subscribe.session == session_) speak_at_ = std::min(speak_at_, now);
  if (subscribe.session <= session_) return;
  receiver_ = from;
  session_ = subscribe.session;
  receiver_full_ = subscribe.full;
  live_ = held_at_message_ = false;
  serial_ = bytes_sent_ = bytes_acknowledged_ = bytes_at_repayment_ = 0;
  through_ = std::max({rewinds ? position.committed() : position.index, receipt_.position, receipt_.clear});
  rewound_ = rewinds;
  if (rewinds) subscribe.closed_before = Time::min();
  arrears_ = Arrears{subscribe, spec_.channels.size()};
  anchored_entry_ = 0;
  told_anchor_.reset();
  messages_.clear();
  frontiers_.clear();
  loop_reports_.clear();
  speak_at_ = now;
}

void Outbound::receive(const Ack& ack, Duration now) {
  if (ack.session != session_ || ack.sender != epoch_) return;
  if (ack.receipt.clear > furthest_sent_ || ack.bytes > bytes_sent_) return;
  receipt_ = {std::max(receipt_.position, ack.receipt.position), std::max(receipt_.clear, ack.receipt.clear)};
  bytes_acknowledged_ = std::max(bytes_acknowledged_, ack.bytes);
  arrears_.close_before(ack.closed_before);
  receiver_full_ = ack.full;
  // One pause does not prolong another, so a surge goes on however late its receiver stays.
  if (ack.tick_lateness && now >= surge_paused_until_)
    surge_paused_until_ = now + 2 * std::clamp(*ack.tick_lateness, Duration{}, keepalive);
  if (is_held()) live_ = false;
  held_at_message_ &= is_held();
  heard_at_ = now;
}

void Outbound::defer(Index first, Index through) {
  // The end of a range may have no message, but must stay in the log until the receiver has been told so.
  if (arrears_.defer(first, through)) last_message_ = std::max(last_message_, through);
}

std::optional<Index> Outbound::owed() const {
  if (arrears_.empty() || bytes_acknowledged_ < bytes_at_repayment_) return std::nullopt;
  return arrears_.next();
}

void Outbound::repay_message(Index index, Time ready, std::uint32_t position, Tag tag, ByteView payload) {
  if (!arrears_.covers(position)) return;
  // A message that was stale when it was logged is the sender's fault, however long it has waited since.
  const Time date = index >= epoch_ && ready - tag.time < long_outage ? ready : forever;
  history::Writer& portion = arrears_.portion();
  if (std::exchange(repayment_dated_, date) != date || portion.empty()) portion.clock(date);
  portion.arrive(position, tag, payload);
}

void Outbound::finish_repaying(Index index, Duration now) {
  // Whatever has been added goes first, and with it the ranges as they were.
  if (has_news()) send_parcel(now);
  if (!arrears_.repaid(index)) return;
  Parcel parcel{session_, epoch_, ++serial_, through_, arrears_.take_change(), true};
  send(parcel, arrears_.portion(), now);
  bytes_at_repayment_ = bytes_sent_;
}

bool Outbound::may_catch_up() const { return is_catching_up() && in_flight() < backlog_window; }

std::optional<Index> Outbound::wanted(Index released) const {
  const bool may_go_on = is_held() ? !held_at_message_ : may_catch_up();
  if (!may_go_on || through_ >= released) return std::nullopt;
  return through_ + 1;
}

bool Outbound::check_caught_up(Index released) {
  if (!may_catch_up() || through_ < released) return false;
  return live_ = true;
}

Duration Outbound::flush(Index released, Duration now) {
  if (receipt_.clear >= last_message_) receipt_.clear = released;
  // What the receiver has committed may be trimmed, so never go back to it.
  through_ = std::max(through_, receipt_.clear);
  if (receiver_) {
    if (has_news())
      speak_at_ = std::min(speak_at_, messages_.size() < small_parcel ? sent_at_ + spec_.spacing : now);
    if (now >= speak_at_) send_parcel(now);
  } else if (now >= speak_at_) {
    for (const WorkerAddress copy : search_.callees(spec_.copies, hello_retry_))
      wire_.send(copy, spec_.to, Hello{epoch_});
    speak_at_ = now + hello_retry_;
    hello_retry_ = std::min(2 * hello_retry_, keepalive);
  }
  return speak_at_;
}

bool Outbound::has_news() const {
  return rewound_ || !messages_.empty() || !frontiers_.empty() || !loop_reports_.empty() ||
         arrears_.changed();
}

void Outbound::send(Parcel& parcel, history::Writer& messages, Duration now) {
  parcel.term = tenure_.term;
  parcel.backup = tenure_.backup;
  parcel.rewound = std::exchange(rewound_, false);
  wire_.send(*receiver_, spec_.to, parcel, messages.view());
  furthest_sent_ = std::max(furthest_sent_, through_);
  bytes_sent_ += messages.size();
  sent_at_ = now;
  speak_at_ = now + keepalive;
  messages.clear();
}

void Outbound::send_parcel(Duration now) {
  join_runs(frontiers_);
  Parcel parcel{session_,
                epoch_,
                ++serial_,
                through_,
                arrears_.take_change(),
                false,
                std::move(frontiers_),
                std::move(loop_reports_)};
  send(parcel, messages_, now);
  frontiers_ = std::move(parcel.frontiers);
  frontiers_.clear();
  loop_reports_ = std::move(parcel.loop_reports);
  loop_reports_.clear();
  if (in_flight() >= live_window) live_ = false;
}

}  // namespace tw::link
