#pragma once

#include <condition_variable>
#include <deque>
#include <list>
#include <mutex>
#include <new>

#include "base/random.hpp"
#include "client/epoch.hpp"
#include "client/hub.hpp"
#include "client/outbox.hpp"
#include "client/publisher.hpp"

namespace tw::client {

inline constexpr std::uint64_t no_number = std::numeric_limits<std::uint64_t>::max();

/// The session on one shard.
struct SessionLane {
  SessionLane(bool replays, bool skips, bool is_heard) : outbox(replays, skips, is_heard) {}

  /// The lowest number that the user has not yet been told is saved, but for those in doubt.
  [[nodiscard]] std::uint64_t unsaved() const {
    return std::min({reporting, outbox.oldest().value_or(no_number), refused});
  }

  [[nodiscard]] std::uint64_t in_doubt() const {
    const std::optional<Outbox::Doubt> doubt = outbox.oldest_doubt();
    return doubt ? doubt->number : no_number;
  }

  /// Nothing more will be saved.
  [[nodiscard]] bool dead() const {
    return failure && reporting == no_number && !outbox.owes_receipts() && (broken || !outbox.oldest());
  }

  Outbox outbox;
  std::unique_ptr<LeaderLink> link;  // For the hub's thread alone.
  bool listed = false;     // The session's home knows of this shard, or need not. Only then is it opened.
  bool inherited = false;  // Earlier publishers may have saved on it.
  /// Since its first opening, the home has said that this publisher still holds the session. Without that, a
  /// newer one may have come and closed it, which leaves no trace here.
  bool vouched = false;
  bool open = false;
  bool pump_posted = false;
  bool close_asked = false;
  bool closed = false;
  bool broken = false;  // The session itself is lost, not just one item.
  std::exception_ptr failure;
  std::uint64_t refused = no_number;
  std::uint64_t reporting = no_number;  // The first number whose callback is running.
  std::uint64_t progress = 0;           // Changes whenever a waiting caller should be patient again.
  std::string temporary_refusal;
  std::optional<protocol::Request> question;  // Asked again on each connection, until it is answered.
  bool asked = false;
  std::map<std::uint32_t, PortRange> answer;  // By federate.
  protocol::SeatTaken seat;
  bool gathered = false;               // It has items that `together` holds back.
  std::optional<Duration> told_clock;  // On this connection.
  Instant look_at_clock_at{};
};

/// The user's threads fill the outboxes, and the hub's thread alone touches the links. `mutex_` guards the
/// rest.
class SessionPublisher final : public Relay {
 public:
  SessionPublisher(std::shared_ptr<Hub> hub, PublisherOptions options, std::optional<ShardId> home);
  ~SessionPublisher() override;
  /// A child of `fork` leaves it as it is.
  static void operator delete(SessionPublisher* self, std::destroying_delete_t /*unused*/);
  std::vector<RawPort> raw_ports(const std::string& pattern, const Schema* expected) override;
  std::vector<RawPort> raw_ports(const std::string& pattern, const Schema& expected,
                                 const Facts& facts) override;
  std::uint64_t send(const RawPort& port, const Outgoing& message) override;
  std::uint64_t send_sign(const RawPort& port, Sign sign) override;
  Tag sign_on(std::span<const RawPort> ports) override;
  Seat take_seat(const std::string& pool, const std::string& holder) override;
  void keep_to(ShardId shard) { only_shard_ = shard; }
  void add_port(const RawPort& port, std::uint32_t federate, std::shared_ptr<PortType> type) override;
  std::shared_ptr<Enumerators> enumerators_of(const RawPort& port) override;
  void outlast_changes(Duration since) override;
  std::vector<PortRange> ranges_of(std::span<const RawPort> ports) override;
  std::uint64_t relay(const RawPort& port, const Outgoing& message, const protocol::Relayed& terms) override;
  LeftOut take_left_out() override;
  std::vector<history::BrokerQueue> earlier_queues() override;
  history::PortCount all_saved_earlier() override;
  std::optional<history::Bookmark> bookmark_on(const RawPort& port) override;
  void save_queues(const std::vector<history::BrokerQueue>& queues) override;
  std::uint64_t send_all(const RawPort& port, std::span<const Outgoing> messages) override;
  std::optional<std::uint64_t> try_send(const RawPort& port, const Outgoing& message) override;
  [[nodiscard]] std::uint64_t saved() const override;
  [[nodiscard]] std::uint64_t dropped() const override;
  void wait_saved(std::uint64_t number) override;
  void flush() override;
  std::uint64_t saved_earlier(const RawPort& port) override;
  bool used_earlier(const RawPort& port) override;
  [[nodiscard]] bool replay_confirmed() const override;
  std::vector<Tag> progress(std::span<const RawPort> ports) override;
  std::vector<Time> latest(std::span<const RawPort> ports) override;
  void together(const std::function<void()>& sends) override;
  void close_session() override;

 private:
  struct Tenure {
    Time since{};
    Time* given_up = nullptr;  // Its holder's, in `given_up_`.
  };

  struct Route {
    SessionLane* lane = nullptr;
    std::uint32_t federate = 0;
    std::string name;
    std::optional<Time> tenure;
    std::shared_ptr<PortType> type;
    bool client_tags = false;
    Duration stale_after = forever;
    std::shared_ptr<Enumerators> enumerators{};  // Of this generation, once they are asked for.
    Time* given_up = nullptr;                    // As in its Tenure.
    std::uint64_t last_number = 0;
    bool is_removed = false;  // A change has removed its seat, which was vacant.
  };

  // Ports, sending, and waiting for receipts (publisher.cpp).
  [[nodiscard]] std::unique_lock<std::mutex> enter() const;
  std::vector<RawPort> take_on(protocol::Ports found, const Facts& declared);
  [[nodiscard]] Duration stale_after_of(const protocol::PortEntry& port) const;
  [[nodiscard]] const Route& route_of(const RawPort& port) const;
  [[nodiscard]] std::uint64_t first_unsaved() const;
  [[nodiscard]] bool full(const SessionLane& lane) const;
  void wait_for_room(std::unique_lock<std::mutex>& lock, SessionLane& lane);
  /// The boot time at which a message that is published now goes stale.
  [[nodiscard]] Duration stale_at_on(const RawPort& port) const;
  [[nodiscard]] Time time_for_frames() const { return has_perishables_ ? hub_->clock().latest() : forever; }
  std::uint64_t add(const RawPort& port, const Outgoing& message, Duration stale_at = forever,
                    const std::optional<protocol::Relayed>& relayed = std::nullopt,
                    std::optional<Sign> sign = std::nullopt);
  void post_pump(SessionLane& lane);
  void send_gathered();
  const SessionLane* obstacle_to(const SessionLane& lane);
  /// Sends what can be sent, and tells the user what is saved.
  /// `has_news` says that a waiting caller may have more to see than that.
  void pump(SessionLane& lane, bool has_news);
  /// For `tagwarden fleet`. It speaks only when there is news.
  void tell_clock(SessionLane& lane);

  // What a publisher asks a shard: progress, seats and queues (publisher_questions.cpp).
  void await_clock(Tag first) const;
  template <class End>
  std::vector<End> ask_about(std::span<const RawPort> ports, End PortRange::*end);
  void await_answers(std::unique_lock<std::mutex>& lock);
  template <class Question>
  static const Question* take_question(SessionLane& lane);
  static void on_seat(SessionLane& lane, const protocol::SeatTaken& told);
  static void on_progress(SessionLane& lane, const protocol::PortProgress& told);

  // Comparing a replay with what the session has saved (publisher_replay.cpp).
  /// Waits until it is known what earlier publishers have saved.
  void hear_all_lanes();
  history::PortCount count_earlier(const RawPort& port);
  static bool is_unheard(const SessionLane& lane);
  /// Until a replay has proved whole and equal, what seems new may be a saved message for another port.
  [[nodiscard]] bool holds_news() const;
  [[nodiscard]] bool awaits_replay() const;
  [[nodiscard]] std::string name_of(const SessionLane& lane, std::uint32_t federate) const;
  std::string shortfall();
  void break_replay(const std::string& cause);
  void check_replay(SessionLane& lane);
  /// If the saved items had the numbers from 1 on without a gap, none can have been left out between them. So
  /// a replay that has moved is in another order, and nothing new can come among it.
  void check_turns();
  bool accept_moved();

  // Opening, listing and closing the session on each shard (publisher_session.cpp).
  static bool needs_home(const SessionLane& lane);
  void begin_closing();
  void go_home();
  /// Only to close the session. Nothing can be sent from here on, so the home need not list them.
  void visit_unlisted_shards();
  SessionLane& lane_of(ShardId shard);
  bool awaits_nothing(const SessionLane& lane) const;
  void greet(SessionLane& lane);
  void resend(SessionLane& lane, Term term) const;
  /// Has the home list the lanes that it lacks, and vouch for those that have been opened.
  void list_lanes();
  void on_home_answered(const protocol::ShardsListed& listed);
  void on_listed(const std::vector<ShardId>& shards, bool inherited);
  /// The home goes first. From then on the name is closed, whatever becomes of this publisher.
  void ask_to_close(SessionLane& lane);
  void on_reply(SessionLane& lane, const protocol::Reply& reply);
  void on_closed(SessionLane& lane);
  void on_opened(SessionLane& lane, const protocol::SessionOpened& opened);
  // Hanging up also discards the refusals of the frames that were under way behind this one.
  void on_refused(SessionLane& lane, const protocol::Refused& refused);
  void give_up_item(SessionLane& lane, const protocol::Refused& refused);
  void break_session(SessionLane& lane, const std::string& cause);
  void fail(SessionLane& lane, const std::exception_ptr& failure);

  // Carrying on after `apply --stop`, when each port may be in another shard (publisher_change.cpp).
  std::vector<RawPort> open_ports(const std::string& pattern, const Schema* expected, const Facts& facts);
  /// Returns false if it cannot. Call it with the lock.
  bool begin_to_cross();
  /// Returns false if it must be tried again.
  bool cross(Hub& successor);
  /// Ends a closing, and returns true, if the change has carried nothing of the session.
  /// In the order of their handles, without those that are removed.
  protocol::Ports find_routes(Hub& successor) const;
  void forget_removed_seats(Hub& successor);
  bool close_by(const protocol::GenerationEnded& change);
  void settle_by(const protocol::GenerationEnded& change);
  void move_lanes(Hub& successor, const protocol::Ports& found);

  template <class Work>
  void post(const Work& work) {
    boost::asio::post(hub_->io(), [work, alive = std::weak_ptr(alive_)] {
      if (!alive.expired()) work();
    });
  }

  template <class Predicate>
  SessionLane* find_lane(Predicate wanted) {
    for (auto& [shard, lane] : lanes_) {
      if (wanted(lane)) return &lane;
    }
    return nullptr;
  }

  /// Lanes that can still save are waited for first, so that all receipts are in when a failure is thrown.
  template <class Predicate>
  void wait_for_lanes(std::unique_lock<std::mutex>& lock, Predicate unfinished) {
    wait(lock, [&] {
      SessionLane* first = nullptr;
      for (auto& [shard, lane] : lanes_) {
        if (!unfinished(lane)) continue;
        if (!lane.dead()) return &lane;
        if (first == nullptr || lane.unsaved() < first->unsaved()) first = &lane;
      }
      return first;
    });
  }

  /// Waits until `blocker` names no lane. Throws if the lane that it names has failed, or stands still too
  /// long.
  template <class Blocker>
  void wait(std::unique_lock<std::mutex>& lock, Blocker blocker) {
    while (SessionLane* const lane = blocker()) {
      send_gathered();
      if (lane->dead()) std::rethrow_exception(lane->failure);
      const std::uint64_t before = lane->progress;
      if (hub_->within_timeout(changed_, lock, [&] { return lane->progress != before || blocker() != lane; }))
        continue;
      const SessionLane* const cause = obstacle_to(*lane);
      const std::string refusal = cause->temporary_refusal;
      lock.unlock();
      throw Unavailable(refusal.empty() ? hub_->run([&] {
        return cause->link ? cause->link->trouble() : std::string{"the federation has just changed"};
      })
                                        : refusal);
    }
  }

  FollowedHub hub_;
  const PublisherOptions options_;
  std::string session_;
  const bool replays_;
  std::optional<ShardId> home_shard_;
  std::optional<ShardId> only_shard_;  // Of a relay.
  const std::uint64_t holder_ = random_number();
  std::shared_ptr<bool> alive_ = std::make_shared<bool>();
  std::vector<Receipt> receipts_;
  std::uint64_t last_skipped_ = 0;

  std::mutex asking_;
  mutable std::mutex mutex_;
  std::condition_variable changed_;
  std::map<ShardId, SessionLane> lanes_;
  SessionLane* home_ = nullptr;  // From the first use on.
  Duration created_at_ = boot_time();
  EpochChoice epoch_{created_at_};
  std::uint64_t birth_ = 0;
  bool all_listed_ = true;
  std::deque<std::vector<SessionLane*>> awaiting_home_;  // What each ListShards under way will vouch for.
  std::vector<Route> routes_;                            // By handle.
  /// A port has a new handle in each tenure, so that nothing meant for one goes out in the next.
  std::map<std::pair<std::string, std::optional<Time>>, std::uint32_t> handles_;
  std::map<std::string, Tenure> tenures_;  // The latest that it has had of each member of a seat.
  /// If it replays, by pool and holder: when the last tenure that it has signed off began.
  std::map<std::pair<std::string, std::string>, Time> given_up_;
  std::map<std::pair<std::string, std::string>, Time> given_;  // And the last that it has been given.
  LeftOut left_out_;
  std::vector<history::BrokerQueue> earlier_queues_;
  std::uint64_t numbered_ = 0;
  std::uint64_t dropped_ = 0;
  bool has_perishables_ = false;  // It has had a message that goes stale, and whose tag would not show that.
  int gathering_ = 0;             // Calls of `together` that are under way.
  std::vector<SessionLane*> gathered_;
  std::exception_ptr failure_;
  bool means_to_close_ = false;  // Unlike `closing_`, it outlasts a change.
  bool closing_ = false;
  bool replaying_ = false;                                  // `holds_news` may be true.
  std::list<std::map<ShardId, SessionLane>> former_lanes_;  // A caller may still be waiting for one.
  bool outlasts_changes_ = false;
  bool was_carried_ = false;  // A change has brought its session to its home, with it as the holder.
  bool is_crossing_ = false;
  std::jthread crossing_;
};

}  // namespace tw::client
