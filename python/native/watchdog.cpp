#include "client/device_stops.hpp"
#include "native/lapses.hpp"

namespace tw::python {
namespace {

/// For each device, the calls of `on_lapse` that are owed or under way.
using OpenCalls = std::vector<std::atomic<std::size_t>>;

/// Needs no GIL once made. At a lapse it stops the device, notes the lapse, and wakes a Python thread through
/// the pipe `wake`, which it owns once it is made.
class Supervisor {
 public:
  Supervisor(const std::vector<Device>& devices, std::shared_ptr<Mailbox<Lapses>> lapses,
             std::shared_ptr<OpenCalls> open_calls, int wake)
      : lapses_(std::move(lapses)), open_calls_(std::move(open_calls)), wake_(wake) {
    std::vector<WatchedDevice> watched;
    watched.reserve(devices.size());
    for (const auto& [period, deadline, write, command, has_own_watchdog, has_on_lapse] : devices) {
      watched.push_back({period, deadline, std::nullopt, command, has_own_watchdog});
      if (write) watched.back().write = {write->first, write->second};
      has_on_lapse_.push_back(has_on_lapse);
    }
    stops_ = client::DeviceStops::make(watched, true,
                                       [this](const std::string& text) { tell(std::nullopt, text); });
    lookout_.emplace(stops_->schedules(), [this](std::size_t device) { fire(device); });
    lookout_->nap_with([](Duration time) { unlocked([&] { std::this_thread::sleep_for(time); }); });
    // If `fire` waited for `on_lapse`, later writes would wait for the GIL.
    lookout_->linger_while([this](std::size_t device) { return (*open_calls_)[device] > 0; });
    lookout_->fail_while([this](std::size_t device) { return stops_->fails(device); });
  }

  Supervisor(const Supervisor&) = delete;
  Supervisor& operator=(const Supervisor&) = delete;

  ~Supervisor() {
    if (!stops_->home.is_this_one()) return;
    stops_->begin_to_close();
    lookout_->stop_all(forever);
    lookout_.reset();
    stops_.reset();
    tell(std::nullopt, "");
    ::close(wake_);
  }

  /// Waits only so long for a command, which may be the caller's own. Its device is stopped again when it
  /// ends.
  void stop_devices() {
    if (stops_->home.is_this_one()) lookout().stop_all(client::DeviceStops::patience_at_close);
  }

  tw::detail::Lookout& lookout() { return lookout_.value(); }

 private:
  void fire(std::size_t device) {
    stops_->stop(device, [&] {
      if (!has_on_lapse_[device]) return;
      ++(*open_calls_)[device];
      tell(device, "");
    });
  }

  void tell(std::optional<std::size_t> device, const std::string& complaint) const {
    tell_of_lapse(*lapses_, wake_, device, complaint);
  }

  std::vector<bool> has_on_lapse_;
  std::shared_ptr<Mailbox<Lapses>> lapses_;
  std::shared_ptr<OpenCalls> open_calls_;
  int wake_;
  std::shared_ptr<client::DeviceStops> stops_;
  std::optional<tw::detail::Lookout> lookout_;
};

struct PythonWatchdog {
  std::shared_ptr<Mailbox<Lapses>> lapses;
  std::shared_ptr<OpenCalls> open_calls;
  Closable<Supervisor> supervisor;
};

}  // namespace

void bind_watchdog(py::module_& core) {
  py::class_<PythonWatchdog>(core, "Watchdog")
      .def(py::init([](const std::vector<Device>& devices, int wake) {
        const auto lapses = std::make_shared<Mailbox<Lapses>>();
        const auto open_calls = std::make_shared<OpenCalls>(devices.size());
        return PythonWatchdog{lapses,
                              open_calls,
                              {"watchdog", std::make_shared<Supervisor>(devices, lapses, open_calls, wake)}};
      }))
      .def("supervise",
           [](const PythonWatchdog& self, Tag tag, Duration lag, std::optional<Duration> as_of,
              const py::function& act, std::size_t device) {
             const std::shared_ptr<Supervisor> kept = self.supervisor.get();
             kept->lookout().supervise(tag, as_of ? Age{lag, *as_of} : Age{lag}, act, device);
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
