#pragma once

#include <optional>

#include "history/batch.hpp"
#include "link/arrears.hpp"
#include "link/search.hpp"
#include "storage/log.hpp"

namespace tw::link {

/// What all of a leader's links share.
struct Tenure {
  Term term = 0;
  std::uint64_t backup = 0;  // As in a Parcel.
};

/// The sending end of one link, in a shard's leader. It holds no backlog: a receiver that falls behind is
/// served from the log.
class Outbound {
 public:
  /// `receipt` is this link's entry in the shard's tables.
  Outbound(const OutboundLinkSpec& spec, Epoch epoch, const Tenure& tenure, history::Receipt& receipt,
           Wire& wire);

  /// Throws DecodeError.
  void receive(WorkerAddress from, Subscribe subscribe, const storage::Log& log, Duration now);
  void receive(const Ack& ack, Duration now);

  /// The entry that it is ready to send, if it has a receiver with room.
  [[nodiscard]] std::optional<Index> wanted(Index released) const;
  /// A full receiver holds back only messages. The link still passes entries that have none for it, or they
  /// could never be trimmed, and two full shards would keep each other full.
  [[nodiscard]] bool is_held() const { return receiver_full_ && receiver_full_->holds_link; }
  /// The wanted entry has a message, so it waits for the end of the hold.
  void hold_at_message() { held_at_message_ = true; }
  /// It keeps up with the commits, so frontiers can go with its messages.
  [[nodiscard]] bool live() const { return live_; }
  [[nodiscard]] bool is_catching_up() const { return receiver_ && !live_ && !is_held(); }
  /// Returns true if that makes it live. It then needs every frontier afresh.
  bool check_caught_up(Index released);

  /// The entry being released has a message for this link, whether or not it can take it now.
  void note_message(Index index) { last_message_ = index; }
  /// Whether the receiver would let fresher messages overtake this one.
  [[nodiscard]] bool is_stale(std::uint32_t position, Tag tag) const {
    return tag.time < arrears_.closed_before() && arrears_.covers(position);
  }
  /// Leaves the entries from `first` to `through` for later, as far as their channels may be overtaken. They
  /// must be committed, or a repeat could not be told from a repayment.
  void defer(Index first, Index through);
  void add_message(Index index, std::uint32_t position, Tag tag, ByteView payload) {
    if (arrears_.covers(position)) {
      if (arrears_.defers(index)) return;
      arrears_.end_range();
    }
    if (std::exchange(anchored_entry_, index) != index) wire_.tell_anchor(index, told_anchor_, messages_);
    messages_.arrive(position, tag, payload);
  }
  /// The messages that follow come from the log, and would have left at that time had the link been up. The
  /// time that the shard was between leaders is its own delay, so earlier leaders' entries are not backdated.
  void backdate(Index index, Time ready) {
    if (index >= epoch_) messages_.clock(ready);
  }
  void add_frontier(std::uint32_t position, Tag frontier) { frontiers_.push_back({position, 1, frontier}); }
  void add_loop_report(const order::LoopReport& report) { loop_reports_.push_back(report); }
  /// All of that entry's messages have been added.
  void finish_entry(Index index) { through_ = index; }

  /// The overtaken entry that it is ready to send. One portion at a time is on its way, so the receiver sets
  /// the pace.
  [[nodiscard]] std::optional<Index> owed() const;
  [[nodiscard]] const Arrears& arrears() const { return arrears_; }
  /// Takes that entry's messages, with the time when they were ready to leave.
  void repay_message(Index index, Time ready, std::uint32_t position, Tag tag, ByteView payload);
  void finish_repaying(Index index, Duration now);

  /// Sends what was added, or a sign of life. Returns when to call it again.
  Duration flush(Index released, Duration now);

  /// The receiver has committed every message up to that entry.
  [[nodiscard]] bool delivered(Index index) const { return receipt_.clear >= std::min(index, last_message_); }
  [[nodiscard]] bool in_touch(Duration now) const { return heard_at_ >= now - silence_limit; }
  /// What the receiver says of its room, for as long as it is heard.
  [[nodiscard]] std::optional<Full> receiver_full(Duration now) const {
    return in_touch(now) ? receiver_full_ : std::nullopt;
  }
  /// A surge is spare work here, but live work for its receiver. So it pauses while that catches up.
  [[nodiscard]] Duration surge_paused_until() const { return surge_paused_until_; }
  /// It has messages for a receiver that does not answer.
  [[nodiscard]] bool is_abandoned(Duration now) const {
    return receipt_.clear < last_message_ && !in_touch(now);
  }
  /// The entries from the receiver's position to the last with a message for it.
  [[nodiscard]] Index backlog() const { return last_message_ - std::min(last_message_, receipt_.clear); }
  [[nodiscard]] const OutboundLinkSpec& spec() const { return spec_; }

 private:
  [[nodiscard]] bool still_has(const history::LinkPosition& position, const storage::Log& log) const;
  [[nodiscard]] bool has_news() const;
  [[nodiscard]] bool may_catch_up() const;
  void send_parcel(Duration now);
  void send(Parcel& parcel, history::Writer& messages, Duration now);
  [[nodiscard]] std::uint64_t in_flight() const {
    return bytes_sent_ + messages_.size() - bytes_acknowledged_;
  }

  const OutboundLinkSpec& spec_;
  Epoch epoch_;
  const Tenure& tenure_;
  history::Receipt& receipt_;
  Wire& wire_;
  Search search_{calls_one_copy(spec_)};

  std::optional<WorkerAddress> receiver_;
  SessionId session_;
  bool live_ = false;
  bool held_at_message_ = false;
  bool rewound_ = false;  // The receiver has yet to be told.
  std::uint64_t serial_ = 0;
  Index through_ = 0;
  Index anchored_entry_ = 0;
  std::optional<std::uint64_t> told_anchor_;  // In this session.
  Index furthest_sent_;                       // By this leader or any before it.
  Index last_message_;                        // No later released entry has a message for this link.
  std::uint64_t bytes_sent_ = 0;
  std::uint64_t bytes_acknowledged_ = 0;
  std::uint64_t bytes_at_repayment_ = 0;  // Sent, up to the end of the last portion.
  Time repayment_dated_ = Time::min();
  Duration speak_at_ = Duration::min();
  Duration sent_at_ = Duration::min();
  Duration heard_at_ = Duration::min();
  Duration hello_retry_;
  std::optional<Full> receiver_full_;
  Duration surge_paused_until_ = Duration::min();

  Arrears arrears_;
  history::Writer messages_;
  std::vector<FrontierRun> frontiers_;
  std::vector<order::LoopReport> loop_reports_;
};

}  // namespace tw::link
