#pragma once

// The part of a watchdog that keeps the time and calls fail-safes. It ends with its process.

#include <algorithm>
#include <atomic>
#include <functional>
#include <memory>
#include <memory_resource>
#include <mutex>
#include <optional>
#include <thread>
#include <tuple>
#include <utility>
#include <vector>

#include "tagwarden/client_age.hpp"
#include "tagwarden/client_crew.hpp"
#include "tagwarden/client_ending.hpp"
#include "tagwarden/client_process.hpp"
#include "tagwarden/time.hpp"

namespace tw {

/// A device is owed one command each `period`, and each within `deadline` of its tag.
struct CommandSchedule {
  Duration period{};
  Duration deadline{};
};

/// The watchdog's logic for one device. Every `now` is from one clock that never steps.
class CommandTimer {
 public:
  /// The first command is owed from the start, so a device that never hears one still stops.
  CommandTimer(CommandSchedule schedule, Duration now) : schedule_(schedule), due_(next_due(now)) {}

  /// A command arrived `lag` after its tag. Returns whether it is fresh: on time, and newer than all before
  /// it. A fresh command also stands in for any older one that is still owed.
  bool feed(Tag tag, Duration lag, Duration now) {
    // A command from the future was timed by a clock that is behind, so its age is not known.
    if (lag < -schedule_.deadline) return false;
    if (last_ && (tag < *last_ || (tag == *last_ && !may_repeat_))) return false;
    last_ = tag;
    may_repeat_ = false;
    if (lag > schedule_.deadline) return false;
    // A clock that is a little behind makes a command look early, which must not buy extra time.
    due_before_ = std::exchange(due_, next_due(now - std::max(lag, Duration{})));
    return true;
  }

  /// The last fresh command was not obeyed, so it buys no time, and may come again. Returns whether that
  /// leaves the device in a lapse.
  bool take_back(Tag tag) {
    may_repeat_ = tag == last_;
    if (due_ != forever) due_ = due_before_;
    return due_ == forever;
  }

  /// True once for each lapse. The next fresh command arms the timer again.
  bool expire(Duration now) {
    if (now <= due_) return false;
    due_ = forever;
    return true;
  }

  /// The last moment at which the owed command is on time, or `forever` during a lapse.
  [[nodiscard]] Duration due() const { return due_; }

 private:
  [[nodiscard]] Duration next_due(Duration tagged_at) const {
    return later_by(later_by(tagged_at, schedule_.period), schedule_.deadline);
  }

  CommandSchedule schedule_;
  Duration due_;
  Duration due_before_ = due_;  // The last fresh command.
  std::optional<Tag> last_;
  bool may_repeat_ = false;
};

namespace detail {

/// A watchdog's state. The process's timekeeper watches it, and runs none of the user's code. A crew calls
/// the fail-safes. Nobody holds the lock during a call.
class Vigil {
 public:
  Vigil(const std::vector<CommandSchedule>& devices, std::function<void(std::size_t)> fail_safe,
        std::shared_ptr<Crew> crew, std::pmr::memory_resource* memory)
      : fail_safe_(std::move(fail_safe)),
        crew_(std::move(crew)),
        devices_(devices.begin(), devices.end(), memory) {
    for (const CommandSchedule& schedule : devices)
      longest_stop_ = std::clamp(schedule.deadline / waits_in_a_deadline, longest_turn, longest_stop_);
    const std::scoped_lock lock(mutex_);
    wake_at(next_look());
  }

  Vigil(const Vigil&) = delete;
  Vigil& operator=(const Vigil&) = delete;

  ~Vigil() {
    std::unique_lock lock(mutex_);
    if (ending_) owe_last_calls();  // The timekeeper may not have got to it.
    for (; devices_stopping_ > 0; lock.lock()) {
      lock.unlock();
      std::this_thread::sleep_for(between_looks);
    }
    closing_ = true;
  }

  /// Whether `begin_command` would now sleep.
  bool must_wait(std::size_t position) {
    Device& device = devices_.at(position);
    const std::scoped_lock lock(mutex_);
    const Duration now = boot_time();
    if (device.timer.expire(now)) owe(position);
    return now < device.stopping_since + longest_stop_ && is_worth_a_wait(position, device.stopping_since);
  }

  /// For a fresh command, returns what to give to `end_command`.
  std::optional<std::uint64_t> begin_command(Tag tag, const Age& age, std::size_t position) {
    Device& device = devices_.at(position);
    std::unique_lock lock(mutex_);
    Duration now = boot_time();
    // After a pause of the whole process this can win the race with the timekeeper. The lapse still counts.
    if (device.timer.expire(now)) owe(position);
    if (is_stopping(position)) {
      await_stop(lock, device,
                 [&, since = device.stopping_since] { return is_worth_a_wait(position, since); });
      lock.lock();
      now = boot_time();
    }
    // A device whose fail-safe is stuck could not be stopped again.
    if (is_stopping(position) || ending_ || !device.timer.feed(tag, age.at(now), now)) return std::nullopt;
    // Putting the alarm off means a look at each device. With many, it costs less to let it ring for nothing.
    const bool puts_off =
        devices_.size() <= few_devices && alarm_.time() - now < (device.timer.due() - now) / 2;
    if (puts_off || device.timer.due() < alarm_.time()) wake_at(puts_off ? next_look() : device.timer.due());
    ++unsettled_;
    return device.stops;
  }

  /// A command that has `failed` may have started a device that was stopped.
  void end_command(std::size_t position, std::optional<std::uint64_t> stops, const Tag* failed = nullptr) {
    std::unique_lock lock(mutex_);
    Device& device = devices_[position];
    device.has_failed = failed != nullptr;
    const bool undone =
        (failed != nullptr && device.timer.take_back(*failed)) || (stops && *stops != device.stops);
    if (device.timer.due() < alarm_.time()) wake_at(device.timer.due());
    if (undone) owe(position);
    --unsettled_;
    if (undone) await_stop(lock, device, [&] { return is_stopping_soundly(position); });
  }

  void fire(std::size_t position) {
    const std::scoped_lock lock(mutex_);
    owe(position);
  }

  bool stop_all(Duration patience) {
    const Duration give_up = later_by(boot_time(), patience);
    ending_ = true;
    while (!ended_ || unsettled_ > 0) {
      const Duration now = boot_time();
      if (!ended_) alarm_.set(now);
      if (now >= give_up) return false;
      std::this_thread::sleep_for(between_looks);
    }
    return true;
  }

  /// As `stop_all` with no patience, but what lingers counts too.
  bool has_stopped_all() {
    if (!stop_all({})) return false;
    for (std::size_t position = 0; lingers && position < devices_.size(); ++position) {
      if (lingers(position)) return false;
    }
    return true;
  }

  std::function<void(Duration)> nap = [](Duration time) { std::this_thread::sleep_for(time); };
  std::function<bool(std::size_t)> lingers;
  std::function<bool(std::size_t)> fails;

 private:
  static constexpr Duration longest_turn = Crew::longest_turn;
  static constexpr int waits_in_a_deadline = 8;
  static constexpr std::size_t few_devices = 8;
  static constexpr Duration between_looks = std::chrono::microseconds{100};

  struct Device {
    explicit Device(CommandSchedule schedule) : timer(schedule, boot_time()) {}

    CommandTimer timer;
    std::uint64_t stops = 0;               // How often its fail-safe has been asked for.
    bool owed = false;                     // A call has yet to begin.
    std::atomic<bool> stopping = false;    // A call is owed or under way.
    std::atomic<bool> has_failed = false;  // Its last fresh command has.
    Duration stopping_since{};
  };

  /// Commands do not wait for a faulty device, since their thread may have sound ones too.
  [[nodiscard]] bool is_stopping_soundly(std::size_t position) const {
    const Device& device = devices_[position];
    return device.stopping && !device.has_failed && !(fails && fails(position));
  }

  [[nodiscard]] bool is_stopping(std::size_t position) const {
    return devices_[position].stopping || (lingers && lingers(position));
  }

  /// What lingers may be a slow alarm, and the caller may have other devices to command.
  [[nodiscard]] bool is_worth_a_wait(std::size_t position, Duration stopping_since) const {
    return is_stopping_soundly(position) ||
           (boot_time() < stopping_since + longest_turn && is_stopping(position));
  }

  // The rest need the lock, or take it.

  void wake_at(Duration time) {
    alarm_.set(time);
    if (ending_ && !ended_) alarm_.set(boot_time());  // That may have replaced the alarm of `stop_all`.
  }

  [[nodiscard]] Duration next_look() const {
    Duration earliest = forever;
    if (ended_) return earliest;
    for (const Device& device : devices_) earliest = std::min(earliest, device.timer.due());
    return earliest;
  }

  /// Lets go of the lock. It polls, because a node may abandon the waiter by a jump.
  template <class Test>
  void await_stop(std::unique_lock<std::mutex>& lock, const Device& device, const Test& goes_on) const {
    const Duration give_up = device.stopping_since + longest_stop_;
    lock.unlock();
    while (goes_on() && boot_time() < give_up) nap(between_looks);
  }

  void owe(std::size_t position) {
    Device& device = devices_.at(position);
    ++device.stops;
    device.owed = true;
    if (device.stopping.exchange(true)) return;
    ++unsettled_;
    device.stopping_since = boot_time();
    ++devices_stopping_;
    crew_->add([this, position] { call(position); });
  }

  void owe_last_calls() {
    if (ended_) return;
    for (std::size_t position = 0; position < devices_.size(); ++position) owe(position);
    ended_ = true;
  }

  void call(std::size_t position) {
    std::unique_lock lock(mutex_);
    while (std::exchange(devices_[position].owed, false)) {
      lock.unlock();
      fail_safe_(position);
      lock.lock();
    }
    devices_[position].stopping = false;
    --devices_stopping_;
    --unsettled_;
  }

  /// Whoever has the lock may be starved, and the timekeeper has other watchdogs.
  void ring() {
    const std::unique_lock lock(mutex_, std::try_to_lock);
    const Duration now = boot_time();
    if (!lock) return alarm_.set_again(now + between_looks);
    if (closing_) return alarm_.set_again(forever);
    if (ending_) owe_last_calls();
    for (std::size_t position = 0; position < devices_.size() && !ended_; ++position) {
      if (devices_[position].timer.expire(now)) owe(position);
    }
    alarm_.set_again(next_look());
    if (ending_ && !ended_) alarm_.set_again(now);
  }

  std::function<void(std::size_t)> fail_safe_;
  std::shared_ptr<Crew> crew_;
  /// Commands wait for their device's fail-safe until it has been owed for this long. Those of other devices
  /// may stand behind them, and must still be on time.
  Duration longest_stop_ = std::chrono::seconds{1};
  std::mutex mutex_;
  std::pmr::vector<Device> devices_;
  std::size_t devices_stopping_ = 0;
  bool closing_ = false;
  std::atomic<bool> ending_ = false;
  std::atomic<bool> ended_ = false;         // Each device's last call has been asked for.
  std::atomic<std::size_t> unsettled_ = 0;  // Devices that are stopping, and commands that are being obeyed.
  Timekeeper::Alarm alarm_{[this] { ring(); }};  // Last, so that it is the first to go.
};

/// Watches some devices on CLOCK_BOOTTIME, which also counts time spent suspended. A SIGTERM, SIGINT or
/// SIGHUP that the program does not handle fires every fail-safe before it ends the program.
class Lookout {
 public:
  /// `fail_safe` is given a position in `devices`, once for each lapse. It must neither throw nor call the
  /// watchdog. Calls take turns, but once one has waited 5 ms, those for different devices may overlap.
  /// `on_start` runs first on each thread that makes them, to raise its priority. The timekeeper takes the
  /// highest.
  Lookout(const std::vector<CommandSchedule>& devices, std::function<void(std::size_t)> fail_safe,
          std::function<void()> on_start = nullptr)
      : Lookout(std::make_shared<Crew>(std::move(on_start)), devices, std::move(fail_safe)) {}

  /// Its calls take turns with those of the crew's other watchdogs. What a command reads is in `memory`.
  // NOLINTBEGIN(performance-unnecessary-value-param): `new_object` moves them.
  Lookout(std::shared_ptr<Crew> crew, const std::vector<CommandSchedule>& devices,
          std::function<void(std::size_t)> fail_safe,
          std::pmr::memory_resource* memory = std::pmr::new_delete_resource())
      : vigil_(std::pmr::polymorphic_allocator<>{memory}.new_object<Vigil>(devices, std::move(fail_safe),
                                                                           std::move(crew), memory),
               {memory}) {}
  // NOLINTEND(performance-unnecessary-value-param)

  Lookout(CommandSchedule device, std::function<void()> fail_safe)
      : Lookout(std::vector{device}, [fire = std::move(fail_safe)](std::size_t) { fire(); }) {}

  Lookout(const Lookout&) = delete;
  Lookout& operator=(const Lookout&) = delete;

  /// Waits for the calls that are owed.
  ~Lookout() {
    // In a child of `fork`, the threads are the parent's.
    if (!home_.is_this_one()) std::ignore = std::pair{vigil_.release(), duty_.release()};
  }

  /// Call this for each command, with its `Client::age`, and obey the command only if it returns true. While
  /// the device's fail-safe runs no command is fresh. It waits for that for an eighth of the shortest
  /// deadline, but for 5 ms at least and a second at most.
  bool feed(Tag tag, Age age, std::size_t device = 0) {
    const bool fresh = vigil().begin_command(tag, age, device).has_value();
    if (fresh) vigil_->end_command(device, std::nullopt);
    return fresh;
  }

  /// Whether a command would now have to wait for the device's fail-safe. A thread that serves others too can
  /// keep the command meanwhile, and find its age afresh.
  bool must_wait(std::size_t device = 0) { return vigil().must_wait(device); }

  /// Feeds the watchdog, and calls `act` with whether the command is fresh. If the device lapses while `act`
  /// runs, the fail-safe fires once more after it has returned or thrown, so that the command cannot undo it.
  /// A command for which `act` throws does not put the fail-safe off, and may be tried again.
  template <class Act>
  void supervise(Tag tag, Age age, Act&& act, std::size_t device = 0) {
    const std::optional<std::uint64_t> stops = vigil().begin_command(tag, age, device);
    const Tag* failed = &tag;
    const auto end = [&](Vigil* vigil) { vigil->end_command(device, stops, failed); };
    const std::unique_ptr<Vigil, decltype(end)> guard(stops ? vigil_.get() : nullptr, end);
    act(stops.has_value());
    failed = nullptr;
  }

  /// How a command sleeps while it waits for a fail-safe, if its thread has a lock to let go of. Call it
  /// first.
  void nap_with(std::function<void(Duration)> nap) { vigil().nap = std::move(nap); }

  /// For a fail-safe that leaves work to another thread: commands are stale for as long as `lingers` says,
  /// and wait for that for 5 ms at most. It must not block. Call it first.
  void linger_while(std::function<bool(std::size_t)> lingers) { vigil().lingers = std::move(lingers); }

  /// For a fail-safe that tries again after an error: while `fails` says so, commands wait for it for 5 ms at
  /// most. It must not block. Call it first.
  void fail_while(std::function<bool(std::size_t)> fails) { vigil().fails = std::move(fails); }

  /// Has that device's fail-safe called soon, lapse or not.
  void fire(std::size_t device = 0) { vigil().fire(device); }

  /// Fires every fail-safe for the last time: no command is fresh from now on. Returns whether all have
  /// returned within `patience`. It may be called again, and takes no lock, so a signal handler may call it.
  bool stop_all(Duration patience) { return vigil().stop_all(patience); }

 private:
  struct Delete {
    std::pmr::memory_resource* memory;

    void operator()(Vigil* vigil) const { std::pmr::polymorphic_allocator<>{memory}.delete_object(vigil); }
  };

  Vigil& vigil() {
    home_.require("watchdog");
    return *vigil_;
  }

  HomeProcess home_;
  std::unique_ptr<Vigil, Delete> vigil_;
  std::unique_ptr<DutyAtSignal> duty_ =
      std::make_unique<DutyAtSignal>([vigil = vigil_.get()] { return vigil->has_stopped_all(); });
};

}  // namespace detail
}  // namespace tw
