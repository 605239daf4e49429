#include "native/client.hpp"
#include "native/line.hpp"
#include "native/survivor.hpp"
#include "tagwarden/client_watchdog.hpp"

namespace tw::python {
namespace {

/// Period, deadline, a descriptor (or -1) with the bytes that stop the device, and whether it has `on_lapse`.
using Device = std::tuple<Duration, Duration, int, std::string, bool>;

/// For each device, the calls of `on_lapse` that are owed or under way.
using OpenCalls = std::vector<std::atomic<std::size_t>>;

/// A device's position and its write's errno, for each lapse. The last has no position, and the errno
/// of leaving the unfinished writes behind.
using Lapses = std::vector<std::pair<std::optional<std::size_t>, int>>;

/// Needs no GIL once made. At a lapse it writes the device's bytes, notes the lapse, and wakes a Python
/// thread through the pipe `wake`, which it owns.
class Supervisor {
 public:
  Supervisor(std::vector<Device> devices, std::shared_ptr<Mailbox<Lapses>> lapses,
             std::shared_ptr<OpenCalls> open_calls, int wake)
      : devices_(std::move(devices)),
        fails_(devices_.size()),
        unwritten_(devices_.size()),
        lapses_(std::move(lapses)),
        open_calls_(std::move(open_calls)),
        wake_(wake) {
    start_survivor();
    std::vector<CommandSchedule> schedules;
    schedules.reserve(devices_.size());
    for (const auto& [period, deadline, file, bytes, has_on_lapse] : devices_)
      schedules.push_back({period, deadline});
    watchdog_ = std::make_unique<Watchdog>(schedules, [this](std::size_t device) { fire(device); });
    watchdog_->nap_with([](Duration time) { unlocked([&] { std::this_thread::sleep_for(time); }); });
    // If `fire` waited for `on_lapse`, later writes would wait for the GIL.
    watchdog_->linger_while([this](std::size_t device) { return (*open_calls_)[device] > 0; });
    watchdog_->fail_while([this](std::size_t device) { return fails_[device].load(); });
  }

  Supervisor(const Supervisor&) = delete;
  Supervisor& operator=(const Supervisor&) = delete;

  ~Supervisor() {
    if (!home_.is_this_one()) {
      // NOLINTNEXTLINE(bugprone-unused-return-value): the parent still commands the devices.
      std::ignore = survivor_.release();
      return;
    }
    give_up_at_ = boot_time() + patience_at_close;
    watchdog_->stop_all(forever);
    watchdog_.reset();
    const int error = leave_unwritten_behind();
    survivor_.reset();
    tell(std::nullopt, error);
    ::close(wake_);
  }

  /// Waits only so long for a command, which may be the caller's own. Its device is stopped again when it
  /// ends.
  void stop_devices() {
    if (!home_.is_this_one()) return;
    watchdog_->stop_all(patience_at_close);
  }

  Watchdog& watchdog() { return *watchdog_; }

 private:
  static constexpr Duration patience_at_close = std::chrono::seconds{1};

  /// A line that has backed up or is down is a likely cause of the lapse, so the write waits for it.
  /// `on_lapse` does not. The program may close it meanwhile, and give its number to another file.
  void fire(std::size_t device) {
    const auto& [period, deadline, file, bytes, has_on_lapse] = devices_[device];
    std::string owed = std::exchange(unwritten_[device], {});
    if (!owed.empty() && !owed.ends_with(bytes)) owed += bytes;  // Half a write would garble this one.
    std::string_view rest = owed.empty() ? bytes : owed;
    int error = is_ordinary_file(file) ? EBADF : write_some(file, rest);
    const auto line = error == 0 || error == EBADF ? std::nullopt : identity_of_line(file);
    if (has_on_lapse) ++(*open_calls_)[device];
    tell(device, error);
    while (line && error != 0 && error != EPIPE) {
      if (boot_time() >= give_up_at_.load()) {
        unwritten_[device] = rest;
        break;
      }
      fails_[device] = error != EAGAIN;
      pollfd room{.fd = error == EAGAIN ? file : -1, .events = POLLOUT, .revents = 0};
      ::poll(&room, 1, 5);
      if (identity_of_line(file) != line) break;
      error = write_some(file, rest);
    }
    fails_[device] = false;
  }

  [[nodiscard]] int leave_unwritten_behind() const {
    std::vector<Survivor::Write> writes;
    for (std::size_t device = 0; device < devices_.size(); ++device) {
      const int file = std::get<int>(devices_[device]);
      if (!unwritten_[device].empty() || has_bytes_under_way(file))
        writes.push_back({file, unwritten_[device]});
    }
    return writes.empty() ? 0 : Survivor::leave_behind(std::move(writes));
  }

  void start_survivor() {
    std::vector<Survivor::Write> writes;
    for (const auto& [period, deadline, file, bytes, has_on_lapse] : devices_) {
      if (file >= 0) writes.push_back({file, bytes, later_by(period, deadline)});
    }
    try {
      if (!writes.empty()) survivor_ = std::make_unique<Survivor>(std::move(writes));
    } catch (const std::system_error& error) {
      py::module_::import("logging")
          .attr("getLogger")("tagwarden")
          .attr("error")("the watchdog cannot start its process, so devices run on if this one is killed: %s",
                         error.what());
    }
  }

  void tell(std::optional<std::size_t> device, int error) const {
    lapses_->open([&](Lapses& all) {
      all.emplace_back(device, error);
      std::ignore = ::write(wake_, "!", 1);  // A pipe that is full wakes its reader too.
    });
  }

  std::vector<Device> devices_;
  std::vector<std::atomic<bool>> fails_;  // Its write does.
  std::vector<std::string> unwritten_;    // What closing could not wait for.
  std::shared_ptr<Mailbox<Lapses>> lapses_;
  std::shared_ptr<OpenCalls> open_calls_;
  int wake_;
  std::atomic<Duration> give_up_at_ = forever;
  tw::detail::HomeProcess home_;
  std::unique_ptr<Survivor> survivor_;
  std::unique_ptr<Watchdog> watchdog_;
};

struct PythonWatchdog {
  std::shared_ptr<Mailbox<Lapses>> lapses;
  std::shared_ptr<OpenCalls> open_calls;
  Closable<Supervisor> supervisor;
};

}  // namespace

void bind_watchdog(py::module_& core) {
  py::class_<PythonWatchdog>(core, "Watchdog")
      .def(py::init([](std::vector<Device> devices, int wake) {
        const auto lapses = std::make_shared<Mailbox<Lapses>>();
        const auto open_calls = std::make_shared<OpenCalls>(devices.size());
        return PythonWatchdog{
            lapses,
            open_calls,
            {"watchdog", std::make_shared<Supervisor>(std::move(devices), lapses, open_calls, wake)}};
      }))
      .def("supervise",
           [](const PythonWatchdog& self, Tag tag, Duration lag, std::optional<Duration> as_of,
              const py::function& act, std::size_t device) {
             const std::shared_ptr<Supervisor> kept = self.supervisor.get();
             kept->watchdog().supervise(tag, as_of ? Age{lag, *as_of} : Age{lag}, act, device);
           })
      .def("take_lapses",
           [](const PythonWatchdog& self) {
             return self.lapses->open([](Lapses& all) { return std::exchange(all, {}); });
           })
      .def_static("renew_handlers", &tw::detail::DutyAtSignal::renew_handlers)
      .def("end_call", [](const PythonWatchdog& self, std::size_t device) { --self.open_calls->at(device); })
      .def("close", [](PythonWatchdog& self) {
        if (!self.supervisor.is_open()) return;
        if (self.supervisor.get().use_count() > 1) {
          unlocked([kept = self.supervisor.get()]() mutable { std::exchange(kept, {})->stop_devices(); });
        }
        self.supervisor.close();
      });
}

}  // namespace tw::python
