#pragma once

// A paused or cut-off leader closes no socket, so silence is the only sign. Hanging up on silence would need
// a long timeout, or a busy leader would be dropped for nothing. Instead the link keeps the connection and
// asks the other copies, which costs little if it is wrong. It moves only when one of them leads in a later
// term.
//
// After a break in the network TCP would go on backing off for seconds. So beside a connection that has gone
// dead the link keeps dialling a spare, and takes that if it is answered first.
//
// If a follower goes on naming a leader whose host this client cannot reach, that follower passes the frames
// on, until the leader's own node answers again.

#include <atomic>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/dense_memory.hpp"
#include "client/connection.hpp"
#include "client/federation_clock.hpp"
#include "protocol/client_messages.hpp"

namespace tw::client {

class TakeoverWatch;
class Tunnels;

/// Only so many can be held at once.
class Permits {
 public:
  using Permit = std::shared_ptr<const void>;

  explicit Permits(int most) : most_(most) {}
  /// Null if all are held.
  Permit take() { return shared_.use_count() <= most_ ? shared_ : nullptr; }

 private:
  int most_;
  Permit shared_ = std::make_shared<char>();
};

/// For an owner of many links. If many of them hear nothing, the likely cause is that the owner is slow, and
/// each further call would make it slower.
struct SearchLimits {
  Permits full_searches{16};
  Permits single_calls{32};  // The other links take turns at these.
  /// A link that could not search was answered after all, so no further search begins until then.
  Instant slow_until;
};

/// Stays connected to whichever copy leads a shard. Use it on its io_context's thread.
class LeaderLink : public Dense {
 public:
  struct Options {
    Duration patience{};
    /// Without pings, a leader is silent only while it owes an answer.
    bool pings = true;
    Tunnels* tunnels =
        nullptr;  // Without them each call is a TCP connection, as suits one that is soon over.
    /// For one without `tunnels`. A node that one of these has reached already needs no other handshake.
    Tunnels* borrowed = nullptr;
    Carrier carrier = Carrier::courier;
    /// How long a call may go unanswered before another copy is called too. An owner of many links makes
    /// their answers late, and more calls would make them later.
    Duration between_calls{};
    /// If given, they cover every call but the first.
    SearchLimits* limits = nullptr;
  };

  /// A handler may call the link, but not destroy it. Only the first two must be given.
  struct Handlers {
    /// A new connection: nothing sent before will be answered.
    std::function<void(const protocol::Leadership&)> connected;
    std::function<void(protocol::Reply&)> reply;
    /// If it is given, it gets the replies that hold Messages, and a seat's packed frames, undecoded.
    std::function<void(ByteView)> messages;
    std::function<void()> lost;
    /// Called now and then while no leader has been heard for some time.
    std::function<void(const std::string&)> troubled;
    /// With pings, it hears the leader's clock a few times a second.
    std::function<void(const ClockSample&)> clock;
    /// While it says so the owner awaits nothing, so the leader's silence does not count and needs no ping.
    std::function<bool()> is_idle;
    /// As fetch_ahead.hpp says, for what `messages` will use.
    std::function<bool(unsigned depth)> fetch_ahead;
  };

  LeaderLink(boost::asio::io_context& io, const Topology& topology, ShardId shard, Options options,
             Handlers handlers);
  ~LeaderLink();
  LeaderLink(const LeaderLink&) = delete;
  LeaderLink& operator=(const LeaderLink&) = delete;

  /// The connection to the leader, or null.
  [[nodiscard]] Call* leader() const { return leader_ ? copies_[*leader_].connection.get() : nullptr; }

  /// Sends nothing if there is no leader.
  void send(const protocol::Request& request);

  /// Sends what has been added to the `outgoing` of the leader, which there must be.
  void flush();

  /// Asks for the leader's clock now, which puts off the next ping. There must be a leader.
  void ping() { ask(leader_.value()); }

  /// Hangs up, and looks for the leader again after `wait`.
  void reconnect(Duration wait);

  /// Whether there is no leader, or a silent one.
  [[nodiscard]] bool searching() const;
  /// Since when the last leader has been silent, or Instant::max(). Any thread may ask.
  [[nodiscard]] Instant silent_since() const { return silent_since_; }
  /// What each copy last said, or why it could not be reached.
  [[nodiscard]] std::string trouble() const;

 private:
  struct Copy {
    NodeId node = 0;
    std::unique_ptr<Call> connection;
    std::unique_ptr<Call> spare;
    std::uint32_t spare_number = 0;  // As `dialled_` counts.
    bool asked = false;              // The link's own Ping has no answer yet.
    Duration asked_at{};             // A boot time. A spare may have asked later.
    std::string state;
    AnswerLimit limit;
    bool passes_on = false;
    bool is_taking_over = false;  // It counts as the leader, but does not serve yet.
    bool is_guess = false;        // It is a spare, and no copy has said that it holds one.

    [[nodiscard]] bool has_spare(std::uint32_t number) const { return spare && spare_number == number; }
  };

  /// A copy's host has taken the call, and its node has yet to shake hands. It is busy, and not gone.
  [[nodiscard]] bool is_in_queue() const;
  [[nodiscard]] bool has_young_call() const;
  [[nodiscard]] Duration leader_silence() const;
  [[nodiscard]] bool is_late(std::size_t copy) const;
  void note_silence();
  void end_idleness();
  /// Asking it would take a handshake, while a first call or another handshake is under way, or while a copy
  /// that is back after an outage is about to name the leader.
  [[nodiscard]] bool can_wait(const Copy& copy) const;
  [[nodiscard]] Instant clock_due() const;
  /// Sets the alarm for when the leader will have been silent too long, so it never rings under traffic.
  void await_silence(Instant now, Duration silence);
  [[nodiscard]] bool fetch_ahead(unsigned depth) const;
  void tick();
  void search_sparingly(bool guesses);
  void follow_nodes();
  void learn_of(NodeId holder);
  void ask(std::size_t copy);
  void dial(std::size_t copy, bool as_spare = false);
  void keep_spare(std::size_t copy);
  void on_frame(std::size_t copy, ByteView frame);
  void on_status(std::size_t copy, const protocol::Leadership& status);
  void follow_advice(NodeId named_leader);
  void turn_to(std::size_t copy, const protocol::Leadership& status);
  void meet_leader(const protocol::Leadership& status);
  void consider_detour(std::size_t copy, NodeId named_leader);
  void on_takeover(NodeId node, const protocol::Leadership& status, Duration asked_at);
  void watch_followers(const protocol::Leadership& status);
  void tell_clock(std::size_t copy, const protocol::Leadership& status) const;
  void drop(std::size_t copy, const std::string& state);
  void hang_up_on_others();

  // What each frame of the leader's needs comes first.
  std::optional<std::size_t> leader_;
  bool may_have_spare_ = false;
  bool is_idle_ = false;
  Instant content_at_ = steady_now();  // When the link last had a leader that was not silent.
  Instant review_at_{};
  Alarm alarm_;
  Options options_;
  Handlers handlers_;
  // The rest.
  boost::asio::io_context& io_;
  const Topology& topology_;
  ShardId shard_;
  std::shared_ptr<TakeoverWatch> watch_;  // Only with tunnels.
  std::vector<Copy> copies_;
  std::uint64_t nodes_version_ = 0;
  Term term_ = 0;
  std::uint32_t dialled_ = 0;
  std::size_t last_dialled_ = 0;
  Permits::Permit search_permit_;
  Permits::Permit call_permit_;
  bool told_outdated_ = false;
  Instant searched_at_{};
  Instant advised_at_{};                  // The first answer of the latest outage.
  NodeId named_ = none;                   // As the leader, by the last answer.
  std::optional<Instant> cut_off_since_;  // From a leader that a follower hears.
  Instant answered_at_ = steady_now();    // By any copy.
  std::atomic<Instant> silent_since_ = Instant::max();
  Instant clock_due_{};
  Instant idle_at_{};                   // When neither the owner nor the link last awaited anything.
  std::optional<Instant> owing_since_;  // The leader has not answered what the owner sent then.
};

}  // namespace tw::client
