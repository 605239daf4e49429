#pragma once

#include <deque>
#include <optional>

#include "link/messages.hpp"
#include "link/repeats.hpp"
#include "link/search.hpp"
#include "order/engine.hpp"

namespace tw::link {

/// The receiving end of one link, in a shard's leader. Duplicates stop here, before the engine can judge
/// them.
class Inbound {
 public:
  /// `position`, `next_tags` and `overtaken` are this link's entries in the shard's tables.
  Inbound(const ShardSpec& shard, std::uint32_t link, Epoch epoch, history::LinkPosition& position,
          std::span<Tag> next_tags, history::Ranges& overtaken, order::Engine& engine, Wire& wire);

  /// Throws DecodeError if the parcel does not fit the link, and is then unchanged.
  void receive(WorkerAddress from, const Parcel& parcel, ByteView messages, const history::Passage& passage,
               Duration now);
  void receive(WorkerAddress from, const Hello& hello, Duration now);
  void receive(const Ahead& ahead);
  /// Frames to or from that worker may have been lost.
  void reconnected(WorkerAddress peer, Duration now);

  /// Each acknowledgement says so from now on.
  void set_full(std::optional<Full> full) { full_ = full; }

  /// The sender has answered, and has not been silent for long since.
  [[nodiscard]] bool in_touch() const { return sender_ && !silent_; }

  /// A parcel is about to leave for the sender's shard.
  void offer_company() { company_ = true; }

  /// All that it has accepted so far is in the log up to `index`.
  void sealed(Index index);
  /// Subscribes and acknowledges. Returns when to call it again. A stop waits for acknowledgements, so with
  /// `stopping` they are not saved up.
  Duration poll(Index committed, bool stopping, Duration now);
  /// The shard has time to spare, so the next poll asks for more overtaken messages without the usual delay.
  /// Returns whether that changes anything.
  bool invite_repayment();

 private:
  struct Pending {
    Index index = 0;
    Ack ack;
    bool repaid = false;
  };

  void check(const Parcel& parcel, ByteView messages) const;
  void accept(const Parcel& parcel, ByteView messages, history::Passage passage);
  void record_position(const Parcel& parcel);
  void set_overtaken(const history::Ranges& ranges);
  void tell_readers(bool overtaken);
  [[nodiscard]] Time closed_before() const;
  void start_over(Duration now);
  [[nodiscard]] std::optional<Full> full() const;
  Duration subscribe(Duration now);
  Duration watch_silence(Duration now);

  const InboundLinkSpec& spec_;
  std::uint32_t link_;
  history::LinkPosition& position_;
  Repeats repeats_;
  history::Ranges& overtaken_;
  order::Engine& engine_;
  Wire& wire_;
  Search search_;

  boost::dynamic_bitset<std::uint8_t> overtakable_;
  SessionId session_;
  std::optional<WorkerAddress> sender_;  // Set once the session's first parcel has come.
  Epoch sender_epoch_ = 0;
  std::uint64_t serial_ = 0;
  Index through_ = 0;  // In this session.
  Index seen_;
  std::uint64_t bytes_ = 0;
  bool unsealed_ = false;
  bool silent_ = false;
  std::optional<Full> full_;
  /// How far the last portion of overtaken messages has got.
  enum class Repayment : std::uint8_t { none, accepted, committed, invited } repayment_ = Repayment::none;
  std::deque<Pending> pending_;
  Ack committed_;
  Ack acknowledged_;
  Duration heard_at_{};
  Duration acknowledged_at_{};
  bool company_ = false;
  Duration company_at_ = Duration::min();
  Duration subscribe_at_{};
  Duration retry_{};
};

}  // namespace tw::link
