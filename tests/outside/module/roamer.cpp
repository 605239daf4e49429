// A vehicle that roams at random, and prints all that it sends, hears and does, one JSON object a line.
//
//   outside_roamer NAME RUN SEED ZONES PERIOD_MS DEADLINE_MS IDENTITY ADDRESS...
//
// Once its input has ended, it drives through every zone, parks and exits.

#include <fcntl.h>
#include <poll.h>
#include <unistd.h>

#include <future>
#include <iostream>
#include <nlohmann/json.hpp>
#include <random>
#include <tagwarden/client_roamer.hpp>
#include <tagwarden/client_task.hpp>
#include <thread>

#include "roaming.hpp"

namespace {

using namespace std::chrono_literals;
using Json = nlohmann::json;

struct Setting {
  std::string name;
  std::uint32_t run = 0;
  std::uint64_t seed = 0;
  std::uint32_t zones = 0;
  tw::CommandSchedule schedule;
};

/// Unlike a `Roamer`, it shows each of the commands from which the strictest is picked.
struct OpenRoamer : tw::RawRoamer {
  OpenRoamer(const tw::Client& client, tw::RoamerOptions options,
             std::function<void(std::span<const tw::ByteView>)> obey)
      : RawRoamer(client, std::move(options), tw::schema_of<Order>(), facts_of<Order>(), std::move(obey)) {}
};

Json described(const Order& order) {
  return {{"holder", order.holder},      {"zone", order.zone}, {"seat", order.seat},
          {"since_ns", order.since_ns},  {"n", order.n},       {"time_ns", order.time_ns},
          {"sum", checksum(order.bytes)}};
}

std::string pool_of(std::uint32_t zone) { return "near[" + std::to_string(zone) + ']'; }

bool input_has_ended() {
  pollfd input{.fd = STDIN_FILENO, .events = POLLIN, .revents = 0};
  return poll(&input, 1, 0) > 0;
}

class Vehicle {
 public:
  Vehicle(const tw::Client& client, const tw::ClientThread& thread, Setting setting)
      : setting_(std::move(setting)),
        origin_(client.origin()),
        roamer_(client, options(), [this](std::span<const tw::ByteView> latest) { obey(latest); }),
        task_(thread, [this] { return step(); }) {}

  void roam() {
    while (!input_has_ended()) {
      switch (below(10)) {
        case 0:
          leave(below(2) == 0 ? tw::Sign::left : tw::Sign::parked);
          break;
        case 1:
          fall_silent();
          break;
        case 2:
          dither();
          break;
        default:
          cross();
      }
    }
    // One zone after the other, so that those who wait for a seat hold none that others need.
    leave(tw::Sign::left);
    for (std::uint32_t zone = 0; zone < setting_.zones; ++zone) {
      stay_in({zone});
      while (!roamer_.counts(pool_of(zone))) lap();
      drive_for(setting_.schedule.period * 10);
    }
    leave(tw::Sign::parked);
  }

 private:
  [[nodiscard]] tw::Time now() const { return std::chrono::system_clock::now() - origin_; }
  std::uint32_t below(std::uint32_t limit) { return static_cast<std::uint32_t>(dice_() % limit); }

  /// In one write, so that the lines of all threads are in the order of their events.
  void say(const char* what, Json line) const {
    line["is"] = what;
    line["at_ns"] = now().count();
    line["lap"] = laps_.load();
    const std::string text = line.dump() + '\n';
    if (write(STDOUT_FILENO, text.data(), text.size()) < 0) std::abort();
  }

  tw::RoamerOptions options() {
    return {.holder = setting_.name,
            .commands = "guard.brake",
            .schedule = setting_.schedule,
            .fail_safe = [this] { say("stop", {}); },
            .write = tw::StopWrite{STDOUT_FILENO, "{\"is\":\"write\"}\n"},
            .on_trouble =
                [this](const std::string& text) {
                  say("trouble", {{"text", text}});
                },
            .on_command =
                [this](const std::string& pool, const tw::Received& command, bool fresh) {
                  say("command", {{"pool", pool},
                                  {"id", command.id()},
                                  {"order", described(command.as<Order>())},
                                  {"fresh", fresh},
                                  {"polled_ns", polled_.count()}});
                }};
  }

  void obey(std::span<const tw::ByteView> latest) const {
    Json orders = Json::array();
    for (const tw::ByteView bytes : latest) orders.push_back(described(tw::from_bytes<Order>(bytes)));
    say("obey", {{"orders", orders}, {"counting", counting()}, {"polled_ns", polled_.count()}});
  }

  [[nodiscard]] std::vector<std::uint32_t> counting() const {
    std::vector<std::uint32_t> zones;
    for (std::uint32_t zone = 0; zone < setting_.zones; ++zone) {
      if (roamer_.counts(pool_of(zone))) zones.push_back(zone);
    }
    return zones;
  }

  void stay_in(const std::vector<std::uint32_t>& zones, tw::Sign why = tw::Sign::left) {
    say("stay", {{"zones", zones}, {"why", static_cast<int>(why)}});
    std::vector<std::string> pools(zones.size());
    std::ranges::transform(zones, pools.begin(), pool_of);
    roamer_.stay_in(pools, why);
  }

  void send(std::size_t port, std::size_t size, tw::Duration period) {
    const Sample sample{setting_.name, setting_.run, ++sent_.at(port), noise(dice_(), size)};
    say("sent", {{"port", port},
                 {"n", sample.n},
                 {"time_ns", tick_.count()},
                 {"sum", checksum(sample.bytes)},
                 {"counting", counting()},
                 {"dropped", roamer_.dropped()}});
    roamer_.publish(ports_.at(port), sample, tw::Tag{tick_}, tw::Tag{tick_ + period});
  }

  /// Every fourth tick has a scan, which may need many packets. Ticks of the last second are made up.
  void sense() {
    const tw::Duration period = setting_.schedule.period;
    const tw::Duration scan_period = period * 4;
    if (tick_ < now() - 1s) {
      tick_ = (now() / scan_period + 1) * scan_period;
      for (const auto port : ports_) roamer_.advance(port, tw::Tag{tick_});
    }
    for (; tick_ <= now(); tick_ += period) {
      roamer_.together([&] {
        if (tick_ % scan_period == 0s) send(1, below(below(16) == 0 ? 12'000 : 900), scan_period);
        send(0, below(40), period);
      });
    }
  }

  void work() {
    if (senses_) sense();
    polled_ = now();
    roamer_.poll();
  }

  tw::Duration step() {
    if (is_asked_.exchange(false)) {
      work();
      std::exchange(done_, {}).set_value();
    }
    return tw::forever;
  }

  /// Every other run works on its client's thread, as a fleet's driver does.
  void lap(bool senses = true) {
    std::this_thread::sleep_for(1ms);
    ++laps_;
    senses_ = senses;
    if (setting_.seed % 2 == 0) return work();
    const std::future<void> done = done_.get_future();
    is_asked_ = true;
    task_.wake();
    done.wait();
  }

  void drive_for(tw::Duration time, bool senses = true) {
    for (const tw::Time until = now() + time; now() < until;) lap(senses);
  }

  /// It gives up if the next zone does not count soon, since that may be full.
  void cross() {
    const std::uint32_t goal = below(setting_.zones);
    stay_in(goal == here_ ? std::vector{here_} : std::vector{here_, goal});
    for (const tw::Time until = now() + 2s; now() < until && !roamer_.counts(pool_of(goal));) lap();
    drive_for(below(600) * 1ms);
    if (roamer_.counts(pool_of(goal))) here_ = goal;
    stay_in({here_});
    drive_for(below(1500) * 1ms);
  }

  /// It changes its mind before the zones can have answered.
  void dither() {
    for (std::uint32_t turn = below(8); turn > 0; --turn) {
      stay_in({below(setting_.zones)});
      drive_for(below(30) * 1ms);
    }
    stay_in({here_});
  }

  void fall_silent() { drive_for(below(400) * 1ms, false); }

  void leave(tw::Sign why) {
    stay_in({}, why);
    while (!roamer_.is_signed_off()) lap(false);
    say("off", {{"dropped", roamer_.dropped()}});
    drive_for(below(300) * 1ms, false);
  }

  const Setting setting_;
  const std::chrono::system_clock::time_point origin_;
  std::mt19937_64 dice_{setting_.seed};
  std::atomic<std::uint64_t> laps_ = 0;
  tw::Time polled_{};  // When the latest `poll` began.
  tw::Time tick_ = -1h;
  std::array<std::uint64_t, 2> sent_{};
  std::uint32_t here_ = below(setting_.zones);
  OpenRoamer roamer_;
  const std::array<tw::RoamingPort<Sample>, 2> ports_{roamer_.port<Sample>("pose"),
                                                      roamer_.port<Sample>("scan")};
  bool senses_ = true;
  std::atomic<bool> is_asked_ = false;
  std::promise<void> done_;
  tw::ClientTask task_;
};

}  // namespace

int main(int count, char** arguments) try {
  const std::vector<std::string> words(arguments + 1, arguments + count);
  const auto number = [&](std::size_t place) {
    return static_cast<std::uint32_t>(std::stoul(words.at(place)));
  };
  const Setting setting{words.at(0), number(1), number(2), number(3), {number(4) * 1ms, number(5) * 1ms}};
  const tw::ClientThread thread;
  const tw::ClientOptions options{.identity = words.at(6), .thread = thread};
  const tw::Client client({words.begin() + 7, words.end()}, options);
  fcntl(STDOUT_FILENO, F_SETFL, O_APPEND | O_NONBLOCK);  // As the `write` of a fail-safe must be.
  Vehicle{client, thread, setting}.roam();
  return 0;
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
