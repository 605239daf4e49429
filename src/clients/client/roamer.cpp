#include <fmt/core.h>

#include <list>

#include "client/device_stops.hpp"
#include "client/give_up.hpp"
#include "client/held_seat.hpp"
#include "client/seat_search.hpp"

namespace tw {

using client::HeldSeat;

class RawRoamer::Journey : public Dense {
 public:
  Journey(Client client, RoamerOptions options, client::TypedBank commands,
          std::function<void(std::span<const ByteView>)> obey)
      : client_(std::move(client)),
        obey_(std::move(obey)),
        common_{std::move(options), std::move(commands)} {}

  ~Journey() {
    closing_.request_stop();
    vehicle_->begin_to_close();
    watchdog_.fire(whole_vehicle);
  }
  Journey(const Journey&) = delete;
  Journey& operator=(const Journey&) = delete;

  std::size_t add_port(client::TypedBank bank) {
    if (!stays_.empty()) throw ClientError("a roamer's ports must be named before it takes a seat");
    common_.ports.push_back(std::move(bank));
    promised_.emplace_back();
    return common_.ports.size() - 1;
  }

  void stay_in(std::span<const std::string> pools, Sign why) {
    if (why != Sign::left && why != Sign::parked)
      throw ClientError("a client signs off as parked, or as having left");
    if (pools.size() > most_pools || common_.ports.empty())
      throw ClientError(fmt::format("a roamer needs a port, and stays in {} pools at most", most_pools));
    why_ = why;
    if (pools.empty()) search_.ask_once();
    const bool was_commanded = std::ranges::any_of(watches_, &Watch::is_counting);
    for (Stay& stay : stays_) {
      if (stay.watch == nullptr || std::ranges::count(pools, stay.pool) > 0) continue;
      stay.watch->counts = stay.watch->is_taken = false;
      stay.watch = nullptr;
      stay.why = why;
    }
    if (was_commanded && std::ranges::none_of(watches_, &Watch::is_counting)) watchdog_.fire(whole_vehicle);
    for (const std::string& pool : pools) {
      Stay& stay = stay_at(pool);
      if (stay.watch != nullptr) continue;
      stay.watch = std::ranges::find(watches_, false, &Watch::is_taken);
      stay.watch->is_taken = true;
    }
  }

  [[nodiscard]] bool counts(std::string_view pool) const {
    const auto stay = std::ranges::find(stays_, pool, &Stay::pool);
    return stay != stays_.end() && stay->counts();
  }
  [[nodiscard]] bool is_signed_off() const { return stays_.empty() && !search_.is_pending(); }
  [[nodiscard]] std::uint64_t dropped() const { return common_.dropped; }

  void advance(std::size_t port, Tag next) {
    promised_.at(port) = next;
    for (Stay& stay : stays_) {
      if (stay.seat) attempt(stay, [&] { stay.seat->advance(port, next); });
    }
    flush();
  }

  void send(std::size_t port, ByteView payload, Tag tag, Tag next) {
    promised_.at(port) = next;
    for (Stay& stay : stays_) {
      bool is_taken = false;
      if (stay.seat) attempt(stay, [&] { is_taken = stay.seat->try_add(port, payload, tag, next); });
      if (!is_taken && stay.counts()) ++common_.dropped;
    }
    flush();
  }

  void together(const std::function<void()>& sends) {
    const auto let_go = [](Journey* self) {
      --self->gathering_;
      self->flush();
    };
    home.require("client");
    ++gathering_;
    const std::unique_ptr<Journey, decltype(let_go)> guard(this, let_go);
    sends();
  }

  void poll() {
    for (Stay& stay : stays_) {
      if (stay.errand.valid() && stay.errand.wait_for(Duration{}) == std::future_status::ready)
        attempt(stay, [&] { end_errand(stay); });
      if (!stay.errand.valid()) stay.seat&& stay.watch != nullptr ? read_commands(stay) : begin_errand(stay);
    }
    if (search_.is_pending()) [[unlikely]]
      give_up_forgotten_seats();
    stays_.remove_if([](const Stay& stay) { return stay.watch == nullptr && !stay.may_hold; });
  }

  [[nodiscard]] bool fetch_ahead(unsigned depth) const {
    if (depth == 0) {
      client::prefetch_between(&home, &closing_);
      prefetch(&common_.options.on_command);
      prefetch(&common_.dropped);
      client::prefetch_between(&watchdog_, &search_ + 1);
      return true;
    }
    if (stays_.empty()) return false;
    if (depth == 1) {
      prefetch<3>(&stays_.front());
      prefetch<3>(&stays_.back());
      return true;
    }
    bool has_more = false;
    for (const Stay& stay : stays_) {
      if (!stay.seat || stay.watch == nullptr) continue;
      has_more |= stay.seat->fetch_ahead(depth - 2);
      if (depth == 3 && stay.seat->has_news()) fetch_for_command(*stay.watch);
    }
    return has_more;
  }

  bool stop(Duration patience) { return watchdog_.stop_all(patience); }

  const detail::HomeProcess home;

 private:
  static constexpr std::size_t whole_vehicle = most_pools;  // The watchdog's device after the watches.
  static constexpr std::size_t first_command =
      most_pools + 1;  // And the one that lapses once, after the start.
  static constexpr Duration between_tries = std::chrono::milliseconds{100};

  static constexpr std::size_t watchdog_bytes = 840;  // The heap would give it any more that it needs.

  /// One of the watchdog's devices.
  struct Watch {
    bool is_taken = false;
    std::atomic<bool> counts = false;
    std::atomic<bool> has_lapsed = false;
    DenseBytes latest;

    [[nodiscard]] bool is_counting() const { return counts; }
  };

  /// The vehicle in one pool, from asking for a seat until it has signed off.
  struct Stay {
    std::string pool;
    Watch* watch = nullptr;  // Null once it is to sign off.
    Sign why = Sign::left;
    bool may_hold = false;  // The shard may have a seat for it, even if `seat` is null.
    std::unique_ptr<HeldSeat> seat;
    std::unique_ptr<HeldSeat> failed;  // Destroying it waits, so that is left to the next errand.
    std::future<std::unique_ptr<HeldSeat>> errand;  // Gives null once it has signed off.
    Duration try_at{};

    [[nodiscard]] bool counts() const { return watch != nullptr && watch->counts; }
  };

  static std::shared_ptr<client::DeviceStops> stops_for(const RoamerOptions& options) {
    const auto [period, deadline] = options.schedule;
    return client::DeviceStops::make(
        {{period, deadline, options.write, options.command, options.has_own_watchdog}},
        options.fail_safe != nullptr);
  }

  static std::vector<CommandSchedule> schedules_for(CommandSchedule schedule) {
    std::vector all(first_command + 1, schedule);
    all[whole_vehicle] = {forever, forever};
    return all;
  }

  Stay& stay_at(const std::string& pool) {
    const auto stay = std::ranges::find(stays_, pool, &Stay::pool);
    return stay != stays_.end() ? *stay : stays_.emplace_back(Stay{.pool = pool, .why = why_});
  }

  void give_up_forgotten_seats() {
    try {
      for (const std::string& pool : search_.poll(common_.ports.front().name)) stay_at(pool).may_hold = true;
    } catch (const ClientError& error) {
      if (common_.options.on_trouble) common_.options.on_trouble(error.what());
    }
    for (const Stay& stay : stays_) {
      if (stay.may_hold) search_.pass_over(stay.pool);
    }
  }

  void attempt(Stay& stay, const auto& call) {
    try {
      call();
    } catch (const ClientError& error) {
      const bool is_full = dynamic_cast<const PoolFull*>(&error) != nullptr;
      stay.may_hold = !is_full && (stay.seat || stay.watch != nullptr ||
                                   dynamic_cast<const Unavailable*>(&error) != nullptr);
      // A sign-off may fail because the tenure is over, or because a reading before it was refused.
      if (!is_full && !stay.may_hold) search_.ask();
      stay.failed = std::move(stay.seat);
      stay.try_at = boot_time() + between_tries;
      if (common_.options.on_trouble)
        common_.options.on_trouble(fmt::format("{}: {}", stay.pool, error.what()));
    }
  }

  /// Takes the seat or gives it up, on a thread of its own, so that a shard which is down holds up no other.
  void begin_errand(Stay& stay) {
    const bool leaves = stay.watch == nullptr;
    if ((leaves && !stay.may_hold) || boot_time() < stay.try_at) return;
    // The zone gets no more readings, and would time them out if the new thread were slow to start.
    if (leaves && stay.seat) attempt(stay, [&] { stay.seat->begin_sign_off(stay.why); });
    stay.may_hold = true;
    stay.errand = std::async(
        std::launch::async,
        [this, leaves, pool = stay.pool, why = stay.why](std::unique_ptr<HeldSeat> seat,
                                                         std::unique_ptr<HeldSeat> failed) {
          client::thread_gives_up = closing_.get_token();
          failed.reset();
          if (!seat) seat = HeldSeat::take(current_hub(client_.hub_), common_, pool);
          if (leaves) std::exchange(seat, nullptr)->sign_off(why);
          return seat;
        },
        std::move(stay.seat), std::move(stay.failed));
  }

  void end_errand(Stay& stay) {
    stay.seat = stay.errand.get();
    stay.may_hold = stay.seat != nullptr;
    if (!stay.seat) return;
    // An earlier program left this seat behind, and so may have left others.
    if (stay.seat->since() < started_) search_.ask_once();
    stay.seat->begin({promised_.data(), promised_.size()});
  }

  void fetch_for_command(const Watch& watch) const {
    client::prefetch_start(watchdog_room_, watchdog_room_.size());
    prefetch(watch.latest.data());
    client_.hub_->fetch_clock();
  }

  void read_commands(Stay& stay) {
    while (stay.seat && stay.watch != nullptr && stay.seat->has_news()) {
      const std::size_t device = stay.watch - watches_.data();
      // Waiting here would hold up the other vehicles of this thread.
      if (watchdog_.must_wait(device)) return stay.seat->remind_soon();
      Received command;
      bool has_one = false;
      attempt(stay, [&] { has_one = stay.seat->next_command(command); });
      if (!has_one) return;
      Watch& watch = *stay.watch;
      bool was_fresh = false;
      const auto act = [&](bool fresh) {
        was_fresh = fresh;
        if (!fresh) return;
        watch.latest.clear();
        append(watch.latest, command.payload);
        watch.has_lapsed = false;
        watch.counts = true;
        obey_all();
      };
      const Age age = client_.age(command.tag);
      watchdog_.supervise(command.tag, age, act, device);
      if (stay.seat) stay.seat->count_command(command.tag, age, was_fresh);
      if (common_.options.on_command && stay.counts())
        common_.options.on_command(stay.pool, command, was_fresh);
    }
  }

  void obey_all() {
    const std::uint64_t stops = stops_;
    std::array<ByteView, most_pools> latest;
    std::size_t seats = 0;
    for (const Watch& watch : watches_) {
      if (!watch.counts) continue;
      if (watch.has_lapsed) return;
      latest.at(seats++) = watch.latest;
    }
    // Another seat may lapse meanwhile, and the command must not undo its fail-safe, even if it throws.
    const auto stop_again = [&](detail::Lookout* watchdog) {
      if (stops_ != stops) watchdog->fire(whole_vehicle);
    };
    const std::unique_ptr<detail::Lookout, decltype(stop_again)> guard(&watchdog_, stop_again);
    common_.is_stopped = false;
    obey_(std::span{latest}.first(seats));
  }

  /// A fail-safe must not wait for a real-time thread of commands, which in turn waits for the fail-safe.
  [[nodiscard]] std::shared_ptr<detail::Crew> choose_crew() const {
    client::Hub& hub = *client_.hub_;
    return hub.run([&] {
      const bool is_realtime = hub.thread().priority.was_granted();
      // The vehicles of a thread lapse together. But a program takes long to run, and others would wait for
      // it.
      std::weak_ptr<detail::Crew> own;
      auto& known = common_.options.command.empty() ? hub.thread().crews.at(is_realtime ? 1 : 0) : own;
      std::shared_ptr<detail::Crew> crew = known.lock();
      if (crew) return crew;
      known = crew = std::make_shared<detail::Crew>([is_realtime] {
        if (is_realtime) os::set_priority(os::Priority::sync);
      });
      return crew;
    });
  }

  /// It runs on the watchdog's threads.
  void lapse(std::size_t device) {
    if (device == first_command && std::ranges::any_of(watches_, &Watch::is_counting)) return;
    if (device < most_pools) {
      watches_.at(device).has_lapsed = true;
      if (!watches_.at(device).counts) return;
    }
    ++stops_;
    common_.is_stopped = true;
    vehicle_->stop(0, [this] {
      if (common_.options.fail_safe) common_.options.fail_safe();
    });
  }

  void flush() {
    if (gathering_ > 0) return;
    for (const Stay& stay : stays_) {
      if (stay.seat) stay.seat->flush();
    }
  }

  // What each tick needs comes first.
  int gathering_ = 0;      // Calls of `together` that are under way.
  Sign why_ = Sign::left;  // As of the last `stay_in`.
  Client client_;
  /// By port. A new seat need not wait for the next reading to hear it.
  boost::container::small_vector<Tag, 4> promised_;
  std::function<void(std::span<const ByteView>)> obey_;
  std::atomic<std::uint64_t> stops_ = 0;
  std::array<Watch, most_pools> watches_;
  // The rest.
  std::stop_source closing_;
  client::SeatsInCommon common_;
  std::shared_ptr<client::DeviceStops> vehicle_ = stops_for(common_.options);
  std::array<std::uint8_t, watchdog_bytes> watchdog_room_{};
  std::pmr::monotonic_buffer_resource watchdog_memory_{watchdog_room_.data(), watchdog_room_.size(),
                                                       std::pmr::new_delete_resource()};
  detail::Lookout watchdog_{choose_crew(), schedules_for(common_.options.schedule),
                            [this](std::size_t device) { lapse(device); }, &watchdog_memory_};
  std::list<Stay, DenseAllocator<Stay>> stays_;
  const Time started_ = client_.now();
  client::SeatSearch search_{client_.hub_, common_.options.holder, closing_.get_token()};
};

RawRoamer::RawRoamer(Client client, RoamerOptions options, Schema command, Facts facts,
                     std::function<void(std::span<const ByteView>)> obey) {
  client::TypedBank commands{options.commands, std::move(command), std::move(facts)};
  journey_ =
      std::make_unique<Journey>(std::move(client), std::move(options), std::move(commands), std::move(obey));
}

RawRoamer::~RawRoamer() {
  // NOLINTNEXTLINE(bugprone-unused-return-value): in a child of `fork`, the threads are the parent's.
  if (!journey_->home.is_this_one()) std::ignore = journey_.release();
}

std::size_t RawRoamer::raw_port(const std::string& bank, Schema schema, Facts facts) {
  return journey_->add_port({bank, std::move(schema), std::move(facts)});
}

void RawRoamer::stay_in(std::span<const std::string> pools, Sign why) { journey_->stay_in(pools, why); }
bool RawRoamer::counts(std::string_view pool) const { return journey_->counts(pool); }
bool RawRoamer::is_signed_off() const { return journey_->is_signed_off(); }
void RawRoamer::send(std::size_t port, ByteView payload, Tag tag, Tag next) {
  journey_->send(port, payload, tag, next);
}
void RawRoamer::raw_advance(std::size_t port, Tag next) { journey_->advance(port, next); }
void RawRoamer::together(const std::function<void()>& sends) { journey_->together(sends); }
std::uint64_t RawRoamer::dropped() const { return journey_->dropped(); }
bool RawRoamer::fetch_ahead(unsigned depth) const { return journey_->fetch_ahead(depth); }
bool RawRoamer::stop(Duration patience) { return journey_->stop(patience); }
void RawRoamer::poll() { journey_->poll(); }

}  // namespace tw
