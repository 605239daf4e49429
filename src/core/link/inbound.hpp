#pragma once

#include <deque>
#include <optional>

#include "link/messages.hpp"
#include "link/repeats.hpp"
#include "link/retry.hpp"
#include "order/engine.hpp"

namespace tw::link {

/// The receiving end of one link, in a shard's leader. Duplicates stop here, before the engine can judge
/// them.
class Inbound {
 public:
  /// `position`, `next_tags` and `overtaken` are this link's entries in the shard's tables.
  Inbound(const ShardSpec& shard, std::uint32_t link, Term term, Epoch epoch, history::LinkPosition& position,
          std::span<Tag> next_tags, history::Ranges& overtaken, order::Engine& engine, Wire& wire);

  /// Throws DecodeError if the parcel does not fit the link, and is then unchanged.
  void receive(WorkerAddress from, const Parcel& parcel, ByteView messages, const history::Passage& passage,
               Duration now);
  void receive(WorkerAddress from, const Hello& hello, Duration now);
  void receive(const Ahead& ahead);
  /// Frames to or from that worker may have been lost.
  void reconnected(WorkerAddress peer, Duration now);

  void set_grant(const Grant& grant) { grant_ = grant; }
  /// Of messages, under this leader.
  [[nodiscard]] std::uint64_t committed_bytes() const { return committed_bytes_; }
  struct Progress {
    /// The link can bring nothing for an earlier time. Overtaken messages and a loop's reports can hold any
    /// frontier back, so with those it is Time::min().
    Time known = forever;
    Time newest = Time::min();  // Of its messages.
  };
  [[nodiscard]] Progress progress() const;
  /// The oldest tag that has come since the last call, or `forever`.
  Time take_oldest_arrival() { return std::exchange(oldest_arrival_, forever); }

  /// The sender has answered, and has not been silent for long since.
  [[nodiscard]] bool in_touch() const { return sender_.has_value(); }

  /// A parcel is about to leave for the sender's shard.
  void allow_piggyback() { can_piggyback_ = true; }

  /// All that it has accepted so far is in the log up to `index`.
  void sealed(Index index);
  /// Subscribes and acknowledges. Returns when to call it again. A stop waits for acknowledgements, so with
  /// `stopping` they are not saved up.
  Duration poll(Index committed, bool stopping, Duration now);

 private:
  struct Pending {
    Index index = 0;
    Ack ack;
    std::uint64_t accepted_bytes = 0;
    bool repaid = false;
  };

  void check(const Parcel& parcel, ByteView messages) const;
  void accept(const Parcel& parcel, ByteView messages, history::Passage passage);
  void record_position(const Parcel& parcel);
  void set_overtaken(const history::Ranges& ranges);
  void tell_readers(bool overtaken);
  [[nodiscard]] Time closed_before() const;
  void start_over(Duration now);
  Duration subscribe(Duration now);

  const InboundLinkSpec& spec_;
  std::uint32_t link_;
  history::LinkPosition& position_;
  std::span<const Tag> next_tags_;
  Repeats repeats_;
  history::Ranges& overtaken_;
  order::Engine& engine_;
  Wire& wire_;
  Time oldest_arrival_ = forever;
  std::optional<Grant::Limit> early_limit_;  // Told before anything of this session was committed.

  boost::dynamic_bitset<std::uint8_t> overtakable_;
  SessionId session_;
  std::optional<WorkerAddress> sender_;  // Set once the session's first parcel has come.
  std::optional<WorkerAddress> caller_;  // It has just said hello.
  Epoch sender_epoch_ = 0;
  std::uint64_t serial_ = 0;
  Index through_ = 0;  // In this session.
  Index seen_;
  std::uint64_t bytes_ = 0;
  bool unsealed_ = false;
  bool unsealed_repayment_ = false;
  bool repaid_ = false;  // A portion of overtaken messages is committed, and not yet acknowledged.
  Grant grant_;
  std::uint64_t accepted_bytes_ = 0;  // In all sessions, like the next.
  std::uint64_t committed_bytes_ = 0;
  std::deque<Pending> pending_;
  Ack committed_;
  Ack acknowledged_;
  Duration heard_at_{};
  Duration acknowledged_at_{};
  bool can_piggyback_ = false;
  Duration could_piggyback_at_ = Duration::min();
  Duration subscribe_at_{};
  Retry retry_;
};

}  // namespace tw::link
