#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "client/command_tally.hpp"
#include "client/hub.hpp"
#include "client/seat_core.hpp"
#include "tagwarden/client_roamer.hpp"

namespace tw::client {

class SharedReleases;

/// A bank of the seats, and what the program takes its messages to be.
struct TypedBank {
  std::string name;
  Schema schema;
  Facts facts;
};

/// What a roamer's seats have in common. It outlives them.
struct SeatsInCommon {
  RoamerOptions options;
  TypedBank commands;
  std::vector<TypedBank> ports;
  std::atomic<bool> is_stopped = true;  // The vehicle has obeyed no command since its fail-safe last fired.
  std::atomic<std::uint64_t> dropped = 0;
};

/// One of a roamer's seats. A single call to its shard's leader carries its session and its subscription, and
/// a SeatCore does its ticks. This steps in for all else: a takeover, a refusal, a change and the sign-off.
///
/// The hub's thread alone touches the link, and `mutex_` guards the rest.
class HeldSeat : public Dense {
 public:
  /// Waits for the seat and its ports. Throws ClientError.
  static std::unique_ptr<HeldSeat> take(std::shared_ptr<Hub> hub, SeatsInCommon& common, std::string pool);
  ~HeldSeat();
  HeldSeat(const HeldSeat&) = delete;
  HeldSeat& operator=(const HeldSeat&) = delete;

  // These do not wait, and throw ClientError once the seat is lost.

  /// Until this call the seat promises silence by itself. By port, the program has `promised` that much.
  void begin(std::span<const Tag> promised);
  void advance(std::size_t port, Tag next);
  /// Returns false if there was no room. A reading from before the seat's first tag is passed over.
  bool try_add(std::size_t port, ByteView payload, Tag tag, Tag next);
  /// Sends what the calls above have added.
  void flush();
  [[nodiscard]] bool has_news() const { return has_news_.load(std::memory_order_relaxed); }
  /// Returns false if there is none.
  bool next_command(Received& command);
  /// A command has been left unread, so the program is to hear of its arrival again.
  void remind_soon();
  /// How the watchdog has judged that command.
  void count_command(Tag tag, Duration age, bool is_fresh);
  void begin_sign_off(Sign why);

  /// Begins if need be. Waits until that is saved, and then for the tenure's last commands, each for its
  /// deadline at most.
  void sign_off(Sign why);

  [[nodiscard]] Time since() const { return tenure_; }
  /// As fetch_ahead.hpp says, for what the roamer will do next.
  [[nodiscard]] bool fetch_ahead(unsigned depth) const;

 private:
  struct Port {
    std::uint32_t federate = 0;
    Duration stale_after = forever;
  };

  /// Where the seat is, in one generation of the plan.
  struct Layout {
    boost::container::small_vector<Port, 4> ports;
    ShardId shard = 0;
    std::uint32_t commander = 0;  // The federate,
    std::uint32_t channel = 0;    // and its output.
  };

  HeldSeat(std::shared_ptr<Hub> hub, SeatsInCommon& common, std::string pool);

  [[nodiscard]] std::unique_lock<std::mutex> enter() const;
  [[nodiscard]] Layout look_up(Hub& hub, Source& source) const;
  /// Throws if the seat is lost first, or the timeout passes.
  void wait(std::unique_lock<std::mutex>& lock, const std::function<bool()>& is_done);
  void add_promise(const Port& port, Tag next);

  // These run on the hub's thread.
  [[nodiscard]] bool fetch_for_arrival(unsigned depth) const;
  void connect(ShardId shard);
  void greet();
  void subscribe();
  void send_readings();
  void on_tick(ByteView frame);
  void on_reply(const protocol::Reply& reply);
  void on_seat(const protocol::SeatTaken& told);
  void on_refused(const protocol::Refused& refused);
  void review();
  void promise_silence();
  void tell_clock();
  void report(Duration now);
  void fail(const std::exception_ptr& failure);

  // These carry it on after `apply --stop`.
  void begin_to_cross();
  void cross(Hub& successor);

  // What each tick needs comes first.
  mutable std::mutex mutex_;
  std::atomic<bool> has_news_ = false;  // A command or a failure.
  bool is_flush_posted_ = false;
  bool is_awaited_ = false;  // Another thread waits for `changed_`.
  bool is_paused_ = false;
  bool is_closing_ = false;
  std::exception_ptr failure_;
  IoThread& thread_;
  SeatsInCommon& common_;
  std::unique_ptr<LeaderLink> link_;
  Call* call_ = nullptr;  // The link's, to its leader.
  Time tenure_{};
  Tag first_tag_;
  SeatCore core_;
  const std::function<void()> on_arrival_;
  std::array<const void*, 2> woken_{};  // By that, most likely.
  CommandTally tally_;
  Duration report_at_ = forever;
  std::shared_ptr<SharedReleases> releases_;
  std::chrono::nanoseconds origin_;
  Layout layout_;
  // The rest.
  FollowedHub hub_;
  const std::string pool_;
  const std::string session_;
  const std::uint64_t holder_ = random_number();
  std::shared_ptr<bool> alive_ = std::make_shared<bool>();
  std::condition_variable changed_;
  Source source_;
  std::optional<protocol::SeatTaken> taken_;
  bool is_promising_ = true;
  bool is_signing_off_ = false;
  bool is_closed_ = false;
  std::optional<Duration> told_clock_;  // On this connection.
  std::string temporary_refusal_;
  std::optional<Alarm> review_;
  std::optional<Alarm> reminder_;
  bool is_crossing_ = false;
  std::jthread crossing_;
};

}  // namespace tw::client
