#include "client/publisher.hpp"

#include <fmt/core.h>

#include <condition_variable>
#include <deque>
#include <mutex>
#include <new>
#include <set>
#include <thread>

#include "base/overloaded.hpp"
#include "base/random.hpp"
#include "base/text.hpp"
#include "client/epoch.hpp"
#include "client/outbox.hpp"
#include "model/session_homes.hpp"

namespace tw::client {
namespace {

using namespace std::chrono_literals;

constexpr Duration after_temporary_refusal = 100ms;
constexpr Duration farewell = 1s;
/// A first tag that is further ahead than this follows from a promise, and is not waited for.
constexpr Duration longest_sign_on = 1s;
/// New messages wait outside the window for the rest of a replay, which may never come.
constexpr std::size_t most_held_bytes = std::size_t{256} << 20U;
constexpr std::uint64_t no_number = std::numeric_limits<std::uint64_t>::max();

std::string unique_session_name() { return fmt::format("~{:016x}{:016x}", random_number(), random_number()); }

void check(const RawPort& port, const Outgoing& message) {
  const auto refuse = [&](const std::string& cause) { throw ClientError(port.name + ": " + cause); };
  if (!message.payload && !message.progress) refuse("there is neither a value nor progress to send");
  if (message.payload && message.payload->size() > max_payload_bytes) {
    refuse(fmt::format("a payload of {} bytes is over the limit of {}", message.payload->size(),
                       max_payload_bytes));
  }
  if (message.tag && !message.payload) refuse("a tag needs a value");
  if (port.client_tags && message.payload && !message.tag)
    refuse("the client tags this port, so a value needs a tag");
  const Tag progress = message.progress.value_or(Tag{});
  if (!port.client_tags && (message.tag || (progress != Tag{} && progress != Tag::never()))) {
    refuse("the node stamps this port, so it takes no tag or progress");
  }
  if (message.tag && (message.tag->time < Time{} || message.tag->time == forever)) {
    refuse(fmt::format("{} is not a possible tag", to_text(*message.tag)));
  }
}

ShardId shard_of_pool(const std::vector<protocol::ShardEntry>& shards, const std::string& pool) {
  std::string_view example;
  for (ShardId shard = 0; shard < shards.size(); ++shard) {
    if (std::ranges::count(shards[shard].pools, pool) > 0) return shard;
    if (!shards[shard].pools.empty()) example = shards[shard].pools.front();
  }
  throw ClientError(
      fmt::format("there is no pool \"{}\"{}{}", pool, example.empty() ? "" : "; one is ", example));
}

/// The session on one shard.
struct SessionLane {
  SessionLane(bool replays, bool skips) : outbox(replays, skips) {}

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
  bool gathered = false;  // It has items that `together` holds back.
};

class SessionPublisher final : public Relay {
 public:
  SessionPublisher(std::shared_ptr<Hub> hub, PublisherOptions options, std::optional<ShardId> home)
      : hub_(std::move(hub)),
        options_(std::move(options)),
        session_(options_.session.empty() ? unique_session_name() : options_.session),
        replays_(options_.replays && !options_.session.empty()),
        home_shard_(options_.session.empty() ? std::nullopt : home) {}

  ~SessionPublisher() override {
    if (options_.session.empty()) {
      std::unique_lock lock(mutex_);
      begin_closing();
      changed_.wait_for(lock, farewell, [&] {
        return find_lane([](const SessionLane& lane) { return !lane.closed && !lane.broken; }) == nullptr;
      });
    }
    hub_->run([&] {
      alive_.reset();
      lanes_.clear();
    });
  }

  /// A child of `fork` leaves it as it is.
  static void operator delete(SessionPublisher* self, std::destroying_delete_t /*unused*/) {
    if (!self->hub_->home().is_this_one()) return;
    self->~SessionPublisher();
    ::operator delete(self);
  }

  std::vector<RawPort> raw_ports(const std::string& pattern, const Schema* expected) override {
    return take_on(hub_->find_ports(protocol::FindPorts{{pattern}}, expected, {}));
  }

  std::vector<RawPort> raw_ports(const std::string& pattern, const Schema& expected,
                                 const Facts& facts) override {
    return take_on(hub_->find_ports(protocol::FindPorts{{pattern}}, &expected, facts));
  }

  std::vector<RawPort> take_on(protocol::Ports found) {
    for (const protocol::PortEntry& entry : found.ports) {
      if (entry.ingress == protocol::Ingress::no) throw ClientError(entry.name + " is not an ingress port");
    }
    const auto schemas = std::make_shared<const std::vector<Schema>>(std::move(found.schemas));
    return hub_->run([&] {
      const std::scoped_lock lock(mutex_);
      go_home();
      std::vector<RawPort> ports;
      for (protocol::PortEntry& entry : found.ports) {
        const auto seated = tenures_.find(entry.name);
        const auto tenure = seated == tenures_.end() ? std::nullopt : std::optional{seated->second};
        const auto [known, added] = handles_.try_emplace({entry.name, tenure}, routes_.size());
        if (added) routes_.push_back({&lane_of(entry.shard), entry.federate, entry.name, tenure});
        ports.push_back({.handle = known->second,
                         .name = std::move(entry.name),
                         .client_tags = entry.ingress == protocol::Ingress::client_tags,
                         .schema = {schemas, &(*schemas)[entry.schema]}});
      }
      list_lanes();
      return ports;
    });
  }

  std::uint64_t send(const RawPort& port, const Outgoing& message) override {
    check(port, message);
    std::unique_lock lock = enter();
    wait_for_room(lock, *route_of(port).lane);
    return add(port, message);
  }

  std::uint64_t send_sign(const RawPort& port, Sign sign) override {
    std::unique_lock lock = enter();
    wait_for_room(lock, *route_of(port).lane);
    return add(port, {}, std::nullopt, sign);
  }

  Tag sign_on(std::span<const RawPort> ports) override {
    std::uint64_t last = 0;
    together([&] {
      for (const RawPort& port : ports) last = send_sign(port, Sign::on);
    });
    wait_saved(last);
    Tag first;
    for (const Tag tag : progress(ports)) first = std::max(first, tag);
    await_clock(first);
    return first;
  }

  Seat take_seat(const std::string& pool, const std::string& holder) override {
    const ShardId shard = shard_of_pool(hub_->topology().shards, pool);
    SessionLane& lane = *hub_->run([&] {
      const std::scoped_lock held(mutex_);
      go_home();
      SessionLane* const found = &lane_of(shard);
      list_lanes();
      return found;
    });
    const std::scoped_lock one_at_a_time(asking_);
    std::unique_lock lock = enter();
    await_answers(lock);
    // The question would overtake a sign-off that has yet to be sent.
    wait(lock, [&, last = numbered_] { return lane.unsaved() <= last || lane.failure ? &lane : nullptr; });
    lane.question = protocol::TakeSeat{pool, holder};
    post_pump(lane);
    await_answers(lock);
    const protocol::SeatTaken answer = lane.seat;
    if (answer.is_full) throw PoolFull(answer.refusal);
    if (!answer.seat) throw ClientError(answer.refusal);
    for (const std::string& member : answer.seat->members) tenures_[member] = answer.seat->since.time;
    lock.unlock();
    await_clock(answer.seat->first_tag);
    return *answer.seat;
  }

  void keep_to(ShardId shard) { only_shard_ = shard; }

  void add_port(const std::string& name, std::uint32_t federate) override {
    hub_->run([&] {
      const std::scoped_lock lock(mutex_);
      go_home();
      routes_.push_back({&lane_of(only_shard_.value()), federate, name});
    });
  }

  std::vector<PortRange> ranges_of(std::span<const RawPort> ports) override {
    hub_->require_home();
    const std::scoped_lock one_at_a_time(asking_);
    std::unique_lock lock = enter();
    // A question that timed out is still under way, and its answer must not be taken for this one's.
    await_answers(lock);
    std::map<SessionLane*, std::set<std::uint32_t>> wanted;
    for (const RawPort& port : ports) wanted[route_of(port).lane].insert(route_of(port).federate);
    for (const auto& [lane, federates] : wanted) {
      lane->question = protocol::GetProgress{.federates = {federates.begin(), federates.end()}};
      post_pump(*lane);
    }
    await_answers(lock);
    std::vector<PortRange> ranges;
    for (const RawPort& port : ports)
      ranges.push_back(route_of(port).lane->answer.at(route_of(port).federate));
    return ranges;
  }

  std::uint64_t relay(const RawPort& port, const Outgoing& message, const protocol::Relayed& terms) override {
    check(port, message);
    std::unique_lock lock = enter();
    wait_for_room(lock, *route_of(port).lane);
    return add(port, message, terms);
  }

  LeftOut take_left_out() override {
    const std::unique_lock lock = enter();
    return std::exchange(left_out_, {});
  }

  std::vector<history::BrokerQueue> earlier_queues() override {
    hear_all_lanes();
    const std::unique_lock lock = enter();
    return earlier_queues_;
  }

  std::optional<history::Bookmark> bookmark_on(const RawPort& port) override {
    return count_earlier(port).bookmark;
  }

  void save_queues(std::vector<history::BrokerQueue> queues) override {
    const std::scoped_lock one_at_a_time(asking_);
    std::unique_lock lock = enter();
    await_answers(lock);
    home_->question = protocol::GetProgress{.queues = std::move(queues)};
    post_pump(*home_);
    await_answers(lock);
  }

  std::uint64_t send_all(const RawPort& port, std::span<const Outgoing> messages) override {
    for (const Outgoing& message : messages) check(port, message);
    std::unique_lock lock = enter();
    wait_for_room(lock, *route_of(port).lane);
    for (const Outgoing& message : messages) add(port, message);
    return numbered_;
  }

  std::optional<std::uint64_t> try_send(const RawPort& port, const Outgoing& message) override {
    check(port, message);
    const std::unique_lock lock = enter();
    if (!failure_ && full(*route_of(port).lane)) return std::nullopt;
    return add(port, message);
  }

  [[nodiscard]] std::uint64_t saved() const override {
    const std::unique_lock lock = enter();
    return std::min(numbered_, first_unsaved() - 1);
  }

  void wait_saved(std::uint64_t number) override {
    std::unique_lock lock = enter();
    number = std::min(number, numbered_);
    const auto is_owed = [&](const SessionLane& lane) {
      // What is held back for the rest of a replay waits for the user, and not for a shard.
      const bool held = holds_news() && find_lane(is_unheard) == nullptr && lane.outbox.ever_opened() &&
                        !lane.failure && lane.reporting == no_number && !lane.outbox.owes_receipts();
      return (lane.unsaved() <= number && !held) ||
             (is_unheard(lane) && first_unsaved() <= number && replays_);
    };
    do {
      wait_for_lanes(lock, is_owed);
    } while (first_unsaved() <= number && accept_moved());
    if (first_unsaved() > number) return;
    if (failure_) std::rethrow_exception(failure_);
    throw ReplayIncomplete(
        fmt::format("session \"{}\" {}. They can be compared only all together: send the rest before "
                    "waiting. New input needs a session of another name",
                    session_, shortfall()));
  }

  void flush() override {
    if (replays_) hear_all_lanes();
    wait_saved(no_number);
  }

  std::uint64_t saved_earlier(const RawPort& port) override {
    const history::PortCount count = count_earlier(port);
    if (port.client_tags && count.unsorted() > 0) {
      post([this, name = port.name] {
        hub_->report(
            fmt::format("what session \"{}\" saved on {} under version 0.1 counts as messages, with any "
                        "`advance` among it",
                        session_, name));
      });
    }
    return count.items - count.declarations;
  }

  bool used_earlier(const RawPort& port) override { return count_earlier(port).items > 0; }

  [[nodiscard]] bool replay_confirmed() const override {
    const std::unique_lock lock = enter();
    if (replays_ && home_shard_ && home_ == nullptr) return false;
    return !replays_ || std::ranges::all_of(lanes_, [](const auto& lane) {
      return !is_unheard(lane.second) && lane.second.outbox.replay_confirmed();
    });
  }

  std::vector<Tag> progress(std::span<const RawPort> ports) override {
    return ask_about(ports, &PortRange::first);
  }

  std::vector<Time> latest(std::span<const RawPort> ports) override {
    return ask_about(ports, &PortRange::latest);
  }

  void together(const std::function<void()>& sends) override {
    const auto let_go = [](SessionPublisher* self) {
      const std::scoped_lock lock(self->mutex_);
      --self->gathering_;
      self->send_gathered();
    };
    std::unique_lock lock = enter();
    ++gathering_;
    lock.unlock();
    const std::unique_ptr<SessionPublisher, decltype(let_go)> guard(this, let_go);
    sends();
  }

  void close_session() override {
    hear_all_lanes();
    flush();
    hub_->run([&] {
      const std::scoped_lock held(mutex_);
      if (!all_listed_ && !closing_) visit_unlisted_shards();
    });
    std::unique_lock lock = enter();
    // What an earlier format saved has no birth until it is opened, and would outlive a closing that broke
    // off.
    if (!closing_) wait_for_lanes(lock, [](const SessionLane& lane) { return !lane.outbox.ever_opened(); });
    begin_closing();
    wait_for_lanes(lock, [](const SessionLane& lane) { return !lane.closed; });
  }

 private:
  struct Route {
    SessionLane* lane = nullptr;
    std::uint32_t federate = 0;
    std::string name;
    std::optional<Time> tenure;
  };

  void await_clock(Tag first) const {
    if (const Duration ahead = first.time - hub_->clock().now(); ahead <= longest_sign_on)
      std::this_thread::sleep_for(ahead);
  }

  /// Waits until it is known what earlier publishers have saved.
  void hear_all_lanes() {
    std::unique_lock lock = enter();
    if (home_shard_ && home_ == nullptr) {
      lock.unlock();
      hub_->run([&] {
        const std::scoped_lock held(mutex_);
        go_home();
      });
      lock.lock();
    }
    wait_for_lanes(lock, [&](const SessionLane& lane) { return is_unheard(lane) && !failure_; });
  }

  history::PortCount count_earlier(const RawPort& port) {
    std::unique_lock lock = enter();
    SessionLane* const lane = route_of(port).lane;
    wait(lock, [&] { return lane->outbox.ever_opened() ? nullptr : lane; });
    return lane->outbox.saved_earlier(route_of(port).federate);
  }

  template <class End>
  std::vector<End> ask_about(std::span<const RawPort> ports, End PortRange::*end) {
    std::vector<End> ends;
    std::ranges::transform(ranges_of(ports), std::back_inserter(ends), end);
    return ends;
  }

  void await_answers(std::unique_lock<std::mutex>& lock) {
    wait_for_lanes(lock, [](const SessionLane& lane) { return lane.question.has_value(); });
  }

  [[nodiscard]] std::unique_lock<std::mutex> enter() const {
    hub_->require_home();
    return std::unique_lock(mutex_);
  }

  // These run on the user's threads, with the lock held.

  [[nodiscard]] const Route& route_of(const RawPort& port) const {
    if (port.handle >= routes_.size() || routes_[port.handle].name != port.name) {
      throw ClientError("the port \"" + port.name + "\" did not come from this publisher");
    }
    return routes_[port.handle];
  }

  static bool needs_home(const SessionLane& lane) {
    return !lane.listed || (lane.outbox.ever_opened() && !lane.vouched);
  }

  static bool is_unheard(const SessionLane& lane) { return lane.inherited && !lane.outbox.ever_opened(); }

  [[nodiscard]] std::uint64_t first_unsaved() const {
    std::uint64_t first = no_number;
    for (const auto& [shard, lane] : lanes_) first = std::min({first, lane.unsaved(), lane.in_doubt()});
    return first;
  }

  /// Until a replay has proved whole and equal, what seems new may be a saved message for another port.
  [[nodiscard]] bool holds_news() const {
    return replays_ && std::ranges::any_of(lanes_, [](const auto& each) {
             const Outbox& outbox = each.second.outbox;
             return is_unheard(each.second) || outbox.awaits_replay() || outbox.holds_moved() ||
                    outbox.differing_port();
           });
  }

  [[nodiscard]] bool awaits_replay() const {
    return std::ranges::any_of(lanes_, [](const auto& each) { return each.second.outbox.awaits_replay(); });
  }

  [[nodiscard]] bool full(const SessionLane& lane) const {
    return lane.outbox.bytes() > options_.window_bytes && !awaits_replay();
  }

  void wait_for_room(std::unique_lock<std::mutex>& lock, SessionLane& lane) {
    wait(lock, [&] { return full(lane) && !failure_ ? &lane : nullptr; });
  }

  std::uint64_t add(const RawPort& port, const Outgoing& message,
                    const std::optional<protocol::Relayed>& relayed = std::nullopt,
                    std::optional<Sign> sign = std::nullopt) {
    if (failure_) std::rethrow_exception(failure_);
    const Route& route = route_of(port);
    route.lane->outbox.add(++numbered_, {route.federate, message.payload, message.tag, message.progress,
                                         std::nullopt, relayed, sign, route.tenure});
    check_replay(*route.lane);
    if (replaying_) check_turns();
    if (gathering_ == 0) {
      post_pump(*route.lane);
    } else if (!std::exchange(route.lane->gathered, true)) {
      gathered_.push_back(route.lane);
    }
    return numbered_;
  }

  [[nodiscard]] std::string name_of(const SessionLane& lane, std::uint32_t federate) const {
    const auto is_it = [&](const Route& each) { return each.lane == &lane && each.federate == federate; };
    const auto route = std::ranges::find_if(routes_, is_it);
    return route == routes_.end() ? "another port" : route->name;
  }

  std::string shortfall() {
    const SessionLane* const lane =
        find_lane([](const SessionLane& each) { return each.outbox.awaits_replay(); });
    const Outbox::Doubt port = lane->outbox.short_port();
    return fmt::format(
        "has saved {} messages and declarations of progress for {}, and only {} have come again",
        lane->outbox.saved_earlier(port.federate).items, name_of(*lane, port.federate), port.passed);
  }

  void break_replay(const std::string& cause) {
    replaying_ = false;
    break_session(lanes_.begin()->second, cause + ". New input needs a session of another name");
  }

  void check_replay(SessionLane& lane) {
    const std::optional<std::uint32_t> federate = lane.outbox.differing_port();
    if (!federate || lane.broken) return;
    const bool compared = lane.outbox.can_compare(*federate);
    break_replay(
        fmt::format("the messages for {} {} the {} that it has saved{}, so they do not count as saved",
                    name_of(lane, *federate), compared ? "differ from" : "cannot be compared with",
                    lane.outbox.saved_earlier(*federate).items,
                    compared ? "" : " (their publisher did not set `replays`, or skipped a refused one)"));
  }

  /// If the saved items had the numbers from 1 on without a gap, none can have been left out between them. So
  /// a replay that has moved is in another order, and nothing new can come among it.
  void check_turns() {
    history::PortCount all;
    for (const auto& [shard, lane] : lanes_) {
      if (lane.outbox.all_saved_earlier().items > 0) all.add(lane.outbox.all_saved_earlier());
    }
    const bool gapless = all.digest && all.digest->numbers == protocol::numbers_through(all.items);
    const bool has_news =
        find_lane([](const SessionLane& lane) { return lane.outbox.has_news(); }) != nullptr;
    if (SessionLane* const moved =
            find_lane([](const SessionLane& lane) { return lane.outbox.holds_moved(); })) {
      if (gapless) {
        moved->outbox.refuse_moved();
        return break_replay(
            fmt::format("the messages for {} come in another order than the saved ones, among "
                        "those for other ports, so they do not count as saved",
                        name_of(*moved, moved->outbox.differing_port().value())));
      }
      if (has_news &&
          find_lane([](const SessionLane& lane) { return !lane.outbox.ever_opened(); }) == nullptr)
        accept_moved();
    }
    const auto holds_too_much = [&](const SessionLane& lane) {
      return lane.outbox.bytes() > std::max(most_held_bytes, 2 * options_.window_bytes);
    };
    if (has_news && awaits_replay() && (gapless || find_lane(holds_too_much) != nullptr))
      return break_replay(
          fmt::format("it {} before others, so the input differs or is in another order", shortfall()));
    if (holds_news()) return;
    replaying_ = false;
    for (auto& [shard, lane] : lanes_) post_pump(lane);
  }

  bool accept_moved() {
    bool any = false;
    for (auto& [shard, lane] : lanes_) any = (!lane.broken && lane.outbox.accept_moved()) || any;
    if (!any) return false;
    for (auto& [shard, lane] : lanes_) post_pump(lane);
    return true;
  }

  void post_pump(SessionLane& lane) {
    if (!std::exchange(lane.pump_posted, true)) post([this, &lane] { pump(lane); });
  }

  /// Whether it has lately only sent, with nobody waiting for a receipt.
  [[nodiscard]] bool is_relaxed() const {
    return !options_.on_saved && steady_now() > hurried_at_ + 1s &&
           hub_->options().patience >= 4 * net::longest_wait_of_receipt;
  }

  void hurry() {
    const bool was_relaxed = is_relaxed();
    hurried_at_ = steady_now();
    if (!was_relaxed) return;
    for (auto& [shard, lane] : lanes_) post_pump(lane);
  }

  void send_gathered() {
    for (SessionLane* const lane : gathered_) {
      lane->gathered = false;
      post_pump(*lane);
    }
    gathered_.clear();
  }

  void begin_closing() {
    if (std::exchange(closing_, true)) return;
    if (!failure_) failure_ = std::make_exception_ptr(ClientError("the session is closed"));
    post([this] {
      const std::scoped_lock lock(mutex_);
      for (auto& [shard, lane] : lanes_) ask_to_close(lane);
    });
  }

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
      hurry();
      if (lane->dead()) std::rethrow_exception(lane->failure);
      const std::uint64_t before = lane->progress;
      if (hub_->within_timeout(changed_, lock, [&] { return lane->progress != before || blocker() != lane; }))
        continue;
      const SessionLane* const cause = obstacle_to(*lane);
      const std::string refusal = cause->temporary_refusal;
      lock.unlock();
      throw Unavailable(refusal.empty() ? hub_->run([&] { return cause->link->trouble(); }) : refusal);
    }
  }

  const SessionLane* obstacle_to(const SessionLane& lane) {
    if (needs_home(lane)) return home_;
    const SessionLane* const unheard =
        replays_ && lane.outbox.ever_opened() ? find_lane(is_unheard) : nullptr;
    return unheard != nullptr ? unheard : &lane;
  }

  // These run on the hub's thread.

  void go_home() {
    if (!home_shard_ || home_ != nullptr) return;
    home_ = &lane_of(*home_shard_);
    home_->listed = home_->vouched = home_->inherited = true;
  }

  /// Only to close the session. Nothing can be sent from here on, so the home need not list them.
  void visit_unlisted_shards() {
    if (!failure_) failure_ = std::make_exception_ptr(ClientError("the session is being closed"));
    const std::vector<protocol::ShardEntry>& shards = hub_->topology().shards;
    for (ShardId shard = 0; shard < shards.size(); ++shard) {
      if (!shards[shard].has_ingress || lanes_.contains(shard)) continue;
      SessionLane& lane = lane_of(shard);
      lane.listed = lane.vouched = true;
    }
  }

  SessionLane& lane_of(ShardId shard) {
    const auto [position, added] = lanes_.try_emplace(shard, replays_, options_.on_refused != nullptr);
    SessionLane& lane = position->second;
    if (!added) return lane;
    lane.listed = lane.vouched = !home_shard_;
    lane.link =
        hub_->link_to(shard, {.connected =
                                  [this, &lane](const protocol::ShardStatus&) {
                                    const std::scoped_lock lock(mutex_);
                                    greet(lane);
                                  },
                              .reply = [this, &lane](protocol::Reply& reply) { on_reply(lane, reply); },
                              .lost = [&lane] { lane.open = lane.asked = lane.close_asked = false; },
                              .is_idle = [this, &lane] { return awaits_nothing(lane); }});
    return lane;
  }

  bool awaits_nothing(const SessionLane& lane) const {
    const std::scoped_lock lock(mutex_);
    return lane.open && !lane.outbox.oldest() && !lane.question && awaiting_home_.empty() && !closing_;
  }

  void greet(SessionLane& lane) {
    if (lane.broken || lane.closed || !lane.listed) return;
    if (&lane == home_ && epoch_.value() == 0) {
      epoch_.asked(boot_time());
      return lane.link->send(protocol::GetEpoch{session_});
    }
    lane.link->send(protocol::OpenSession{session_, holder_, lane.outbox.ever_opened(), epoch_.value(),
                                          &lane == home_ ? 0 : birth_, lane.outbox.unsaved()});
  }

  /// Has the home list the lanes that it lacks, and vouch for those that have been opened.
  void list_lanes() {
    protocol::ListShards wanted;
    std::vector<SessionLane*> opened;
    for (auto& [shard, lane] : lanes_) {
      if (!needs_home(lane) || lane.broken) continue;
      if (home_->broken || home_->closed) {
        lane.broken = true;
        fail(lane, home_->broken ? home_->failure : failure_);
      } else {
        wanted.shards.push_back(shard);
        if (lane.listed) opened.push_back(&lane);
      }
    }
    if (wanted.shards.empty() || !home_->open) return;
    awaiting_home_.push_back(std::move(opened));
    home_->link->send(wanted);
  }

  void on_home_answered(const protocol::ShardsListed& listed) {
    if (awaiting_home_.empty()) throw DecodeError("shards were listed that were not asked for");
    for (SessionLane* const lane : awaiting_home_.front()) {
      lane->vouched = true;
      post_pump(*lane);
    }
    awaiting_home_.pop_front();
    on_listed(listed.shards, false);
  }

  void on_listed(const std::vector<ShardId>& shards, bool inherited) {
    for (const ShardId shard : shards) {
      if (shard >= hub_->topology().shards.size())
        throw DecodeError("a session lists a shard that there is not");
      SessionLane& lane = lane_of(shard);
      lane.inherited = lane.inherited || inherited;
      if (std::exchange(lane.listed, true)) continue;
      ++lane.progress;
      greet(lane);
    }
  }

  /// The home goes first. From then on the name is closed, whatever becomes of this publisher.
  void ask_to_close(SessionLane& lane) {
    const bool its_turn = home_ == nullptr || &lane == home_ || home_->closed;
    if (its_turn && lane.open && !std::exchange(lane.close_asked, true))
      lane.link->send(protocol::CloseSession{});
  }

  void on_reply(SessionLane& lane, const protocol::Reply& reply) {
    if (const auto* refused = std::get_if<protocol::Refused>(&reply)) {
      on_refused(lane, *refused);
    } else {
      const std::scoped_lock lock(mutex_);
      std::visit(Overloaded{[&](const protocol::SessionOpened& opened) { on_opened(lane, opened); },
                            [&](const protocol::Epoch& told) {
                              epoch_.hear(told, boot_time());
                              greet(lane);
                            },
                            [&](const protocol::ShardsListed& listed) { on_home_answered(listed); },
                            [&](const protocol::Saved& saved) {
                              left_out_.expired += saved.expired;
                              left_out_.repeated += saved.repeated;
                              lane.outbox.saved(saved.through);
                            },
                            [&](const protocol::PortProgress& told) { on_progress(lane, told); },
                            [&](const protocol::SeatTaken& told) { on_seat(lane, told); },
                            [&](const protocol::SessionClosed&) { on_closed(lane); }, [](const auto&) {}},
                 reply);
    }
    pump(lane);
  }

  template <class Question>
  static const Question* take_question(SessionLane& lane) {
    const auto* asked =
        std::exchange(lane.asked, false) ? std::get_if<Question>(&lane.question.value()) : nullptr;
    if (asked == nullptr) throw DecodeError("an answer came that was not asked for");
    return asked;
  }

  static void on_seat(SessionLane& lane, const protocol::SeatTaken& told) {
    take_question<protocol::TakeSeat>(lane);
    lane.seat = told;
    lane.question.reset();
  }

  static void on_progress(SessionLane& lane, const protocol::PortProgress& told) {
    const auto* asked = take_question<protocol::GetProgress>(lane);
    if (told.tags.size() != asked->federates.size() || told.latest.size() != told.tags.size() ||
        told.dicts.size() != told.tags.size() || told.known_ids.size() != told.tags.size())
      throw DecodeError("progress came that was not asked for");
    for (std::size_t i = 0; i < told.tags.size(); ++i)
      lane.answer[asked->federates[i]] = {told.tags[i], told.latest[i], told.dicts[i], told.known_ids[i]};
    lane.question.reset();
  }

  void on_closed(SessionLane& lane) {
    lane.closed = true;
    if (!closing_)
      return break_session(lane, "the shard no longer has it: it was closed, or a disk was rolled back");
    for (auto& [shard, other] : lanes_) ask_to_close(other);
  }

  void on_opened(SessionLane& lane, const protocol::SessionOpened& opened) {
    lane.open = true;
    if (closing_) return ask_to_close(lane);
    const bool first = !lane.outbox.ever_opened();
    if (&lane == home_) {
      birth_ = opened.birth;
      all_listed_ = opened.all_listed;
      awaiting_home_.clear();
      if (first) earlier_queues_ = opened.queues;
      if (!only_shard_) on_listed(opened.shards, first);
      list_lanes();
    }
    try {
      lane.outbox.opened(opened.saved, opened.ports);
    } catch (const ClientError& error) {
      return break_session(lane, error.what());
    }
    if (first && !lane.vouched) list_lanes();
    if (!first || !replays_ || lane.broken) return;
    replaying_ = true;
    for (auto& [shard, other] : lanes_) ++other.progress;
    check_replay(lane);
    if (replaying_) check_turns();
  }

  // Hanging up also discards the refusals of the frames that were under way behind this one.
  void on_refused(SessionLane& lane, const protocol::Refused& refused) {
    lane.link->reconnect(refused.temporary ? after_temporary_refusal : Duration{});
    std::unique_lock lock(mutex_);
    if (refused.temporary) {
      lane.temporary_refusal = refused.reason;
      lock.unlock();
      return hub_->report(refused.reason);
    }
    const std::optional<std::uint64_t> number = lane.outbox.number_at(refused.number);
    if (!number || *number == last_skipped_) return break_session(lane, refused.reason);
    const MessageRefused error(*number, refused.reason);
    if (options_.on_refused) {
      lane.outbox.skip(refused.number);
      last_skipped_ = *number;
      lock.unlock();
      return options_.on_refused(error);
    }
    lane.outbox.truncate(refused.number);
    lane.refused = *number;
    fail(lane, std::make_exception_ptr(error));
  }

  void break_session(SessionLane& lane, const std::string& cause) {
    lane.broken = true;
    fail(lane, std::make_exception_ptr(ClientError(fmt::format("session \"{}\": {}", session_, cause))));
    // The others may be waiting to be listed, or to hear what this one has saved.
    for (auto& [shard, other] : lanes_) {
      if (other.broken || !((&lane == home_ && (closing_ || !other.vouched)) || holds_news())) continue;
      other.broken = true;
      fail(other, lane.failure);
    }
    changed_.notify_all();
  }

  void fail(SessionLane& lane, const std::exception_ptr& failure) {
    lane.failure = failure;
    ++lane.progress;
    const auto is_earlier = [&](const SessionLane& other) {
      return other.failure == failure_ && other.refused > lane.refused;
    };
    if (!failure_ || (lane.refused != no_number && find_lane(is_earlier) != nullptr)) failure_ = failure;
  }

  /// Sends what can be sent, and tells the user what is saved.
  void pump(SessionLane& lane) {
    std::unique_lock lock(mutex_);
    lane.pump_posted = false;
    receipts_.clear();
    const std::optional<std::uint64_t> oldest = lane.outbox.oldest();
    lane.outbox.settle(receipts_);
    const bool moved = !receipts_.empty() || oldest != lane.outbox.oldest();
    Call* const connection = lane.open && !closing_ && !lane.broken ? lane.link->leader() : nullptr;
    if (connection != nullptr) connection->relax(is_relaxed());
    const bool held = !lane.vouched || (replaying_ && holds_news());
    while (connection != nullptr && !held && lane.outbox.take_frame(connection->outgoing())) {
    }
    if (connection != nullptr && lane.question && !std::exchange(lane.asked, true))
      connection->send(*lane.question);
    if (moved) lane.reporting = *oldest;
    if (lane.outbox.owes_receipts()) post_pump(lane);
    lock.unlock();

    if (connection != nullptr) connection->flush();
    if (options_.on_saved) std::ranges::for_each(receipts_, std::ref(options_.on_saved));
    if (moved) {
      lock.lock();
      lane.reporting = no_number;
      lane.temporary_refusal.clear();
      ++lane.progress;
      lock.unlock();
    }
    changed_.notify_all();
  }

  std::shared_ptr<Hub> hub_;
  const PublisherOptions options_;
  const std::string session_;
  const bool replays_;
  const std::optional<ShardId> home_shard_;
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
  EpochChoice epoch_{boot_time()};
  std::uint64_t birth_ = 0;
  bool all_listed_ = true;
  std::deque<std::vector<SessionLane*>> awaiting_home_;  // What each ListShards under way will vouch for.
  std::vector<Route> routes_;                            // By handle.
  /// A port has a new handle in each tenure, so that nothing meant for one goes out in the next.
  std::map<std::pair<std::string, std::optional<Time>>, std::uint32_t> handles_;
  std::map<std::string, Time> tenures_;  // The latest that it has had of each member of a seat.
  LeftOut left_out_;
  std::vector<history::BrokerQueue> earlier_queues_;
  std::uint64_t numbered_ = 0;
  int gathering_ = 0;  // Calls of `together` that are under way.
  std::vector<SessionLane*> gathered_;
  Instant hurried_at_ = steady_now();
  std::exception_ptr failure_;
  bool closing_ = false;
  bool replaying_ = false;  // `holds_news` may be true.
};

}  // namespace

std::unique_ptr<Publisher> make_publisher(std::shared_ptr<Hub> hub, PublisherOptions options) {
  if (protocol::is_nameless(options.session))
    throw ClientError("a session's name of 33 bytes may not begin with ~, which marks those that have none");
  const std::optional<ShardId> home = home_of_session(options.session, hub->topology().session_homes);
  return std::make_unique<SessionPublisher>(std::move(hub), std::move(options), home);
}

std::unique_ptr<Relay> make_relay(std::shared_ptr<Hub> hub, ShardId shard, PublisherOptions options) {
  auto relay = std::make_unique<SessionPublisher>(std::move(hub), std::move(options), shard);
  relay->keep_to(shard);
  return relay;
}

}  // namespace tw::client
