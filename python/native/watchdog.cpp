#include "native/bindings.hpp"
#include "tagwarden/client_watchdog.hpp"

namespace tw::python {
namespace {

/// Period, deadline, and a descriptor (or -1) with the bytes that stop the device.
using Device = std::tuple<Duration, Duration, int, std::string>;

/// Knows nothing of Python. At a lapse it writes the device's bytes, and then the device's position and the
/// write's errno to the pipe `lapses`, which it owns and a Python thread reads.
class Supervisor {
 public:
  Supervisor(std::vector<Device> devices, int lapses) : devices_(std::move(devices)), lapses_(lapses) {
    std::vector<CommandSchedule> schedules;
    schedules.reserve(devices_.size());
    for (const auto& [period, deadline, file, bytes] : devices_) schedules.push_back({period, deadline});
    watchdog_ = std::make_unique<Watchdog>(schedules, [this](std::size_t device) { fire(device); });
  }

  Supervisor(const Supervisor&) = delete;
  Supervisor& operator=(const Supervisor&) = delete;

  ~Supervisor() {
    watchdog_.reset();
    if (!home_.is_this_one()) return;  // The parent still commands the devices.
    for (std::size_t device = 0; device < devices_.size(); ++device) fire(device);
    ::close(lapses_);
  }

  /// An exception waits, because the fail-safe must get the last word if the device lapsed meanwhile.
  void supervise(Tag tag, Duration lag, const py::function& act, std::size_t device) {
    std::exception_ptr thrown;
    const auto guarded = [&](bool fresh) {
      try {
        act(fresh);
      } catch (const py::error_already_set&) {
        thrown = std::current_exception();
      }
    };
    watchdog_->supervise(tag, lag, guarded, device);
    if (thrown) std::rethrow_exception(thrown);
  }

 private:
  void fire(std::size_t device) const {
    const auto& [period, deadline, file, bytes] = devices_[device];
    std::array<std::int32_t, 2> lapse{static_cast<std::int32_t>(device), 0};
    if (file >= 0) {
      const ssize_t written = ::write(file, bytes.data(), bytes.size());
      if (written != std::ssize(bytes)) lapse[1] = written < 0 ? errno : EAGAIN;
    }
    std::ignore = ::write(lapses_, lapse.data(), sizeof lapse);
  }

  std::vector<Device> devices_;
  int lapses_;
  tw::detail::HomeProcess home_;
  std::unique_ptr<Watchdog> watchdog_;
};

}  // namespace

void bind_watchdog(py::module_& core) {
  using Self = Closable<Supervisor>;
  py::class_<Self>(core, "Watchdog")
      .def(py::init([](std::vector<Device> devices, int lapses) {
        return Self{"watchdog", std::make_shared<Supervisor>(std::move(devices), lapses)};
      }))
      .def("supervise",
           [](const Self& self, Tag tag, Duration lag, const py::function& act, std::size_t device) {
             std::shared_ptr { self.get() } -> supervise(tag, lag, act, device);
           })
      .def("close", &Self::close);
}

}  // namespace tw::python
