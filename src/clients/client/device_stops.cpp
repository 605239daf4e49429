#include "client/device_stops.hpp"

#include <fmt/core.h>

#include "client/device_line.hpp"

namespace tw::client {
namespace {

void check_device(const WatchedDevice& device, bool has_fail_safe) {
  if (std::min(device.period, device.deadline) <= Duration{})
    throw ClientError("a device needs a period and a deadline above zero");
  if (device.write && (!is_non_blocking(device.write->file) || device.write->bytes.empty()))
    throw ClientError("a device's write needs some bytes, and an open descriptor with O_NONBLOCK");
  if (device.write || !device.command.empty()) return;
  if (!has_fail_safe)
    throw ClientError("a device needs a write, a command or a fail-safe, or nothing would stop it");
  if (!device.has_own_watchdog) {
    throw ClientError(
        "a fail-safe that is code cannot run once the program is killed, so the device would run on. Give it "
        "a "
        "write or a command, or set has_own_watchdog if it stops by itself");
  }
}

std::string text_of_error(int error) { return std::generic_category().message(error); }

/// A stop must not wait for a reader that stands, or die with one that has gone.
void complain_on_stderr(const std::string& text) {
  pollfd log{.fd = STDERR_FILENO, .events = POLLOUT, .revents = 0};
  if (::poll(&log, 1, 0) == 1 && log.revents == POLLOUT)
    std::fprintf(stderr, "tagwarden: %s\n", text.c_str());
}

}  // namespace

class DeviceStops::Attempt {
 public:
  Attempt(Device& device, std::size_t position, const Complain& complain)
      : device_(device),
        position_(position),
        complain_(complain),
        owed_(std::exchange(device.unwritten, {})) {
    // Half a write would garble this one.
    if (!owed_.ends_with(device.write.bytes)) owed_ += device.write.bytes;
    rest_ = owed_;
    error_ = is_ordinary_file(file()) ? EBADF : write_some(file(), rest_);
    line_ = error_ == 0 || error_ == EBADF ? std::nullopt : identity_of_line(file());
    device.owes_command = device.command.has_value();
    if (device.command) runs_.emplace(*device.command).advance();
  }

  void complain_of_write() const {
    if (error_ == EAGAIN) {
      complain_(fmt::format("the line of device {} is full, so its fail-safe waits for room", position_));
    } else if (error_ != 0) {
      complain_(fmt::format("the fail-safe of device {} could not write{}: {}", position_,
                            is_writing() ? ", and tries again" : "", text_of_error(error_)));
    }
  }

  [[nodiscard]] bool is_over() const { return !is_writing() && !device_.owes_command; }

  /// A line that has backed up or is down is a likely cause of the lapse, so the write waits for it. The
  /// program may close it meanwhile, and give its number to another file.
  void go_on() {
    device_.fails = (is_writing() && error_ != EAGAIN) || command_has_failed_;
    pollfd room{.fd = is_writing() && error_ == EAGAIN ? file() : -1, .events = POLLOUT, .revents = 0};
    ::poll(&room, 1, device_.owes_command ? 1 : 5);
    if (is_writing() && identity_of_line(file()) != line_) line_.reset();
    if (is_writing()) error_ = write_some(file(), rest_);
    if (device_.owes_command) follow_command();
  }

  void end() {
    if (is_writing()) device_.unwritten = rest_;
    device_.fails = false;
  }

 private:
  [[nodiscard]] int file() const { return device_.write.file; }
  [[nodiscard]] bool is_writing() const { return line_ && error_ != 0 && error_ != EPIPE; }

  void follow_command() {
    StopRuns& runs = runs_.value();
    device_.owes_command = !runs.advance();
    if (runs.has_failed() && !std::exchange(command_has_failed_, true)) {
      complain_(fmt::format("the command of device {} has failed, and is tried again: {}", position_,
                            runs.command().program()));
    }
  }

  Device& device_;
  std::size_t position_;
  const Complain& complain_;
  std::string owed_;
  std::string_view rest_;
  int error_ = 0;
  std::optional<std::pair<dev_t, ino_t>> line_;
  std::optional<StopRuns> runs_;
  bool command_has_failed_ = false;
};

DeviceStops::Device::Device(const WatchedDevice& wanted)
    : schedule{wanted.period, wanted.deadline}, write(wanted.write.value_or(StopWrite{})) {
  if (!wanted.command.empty()) command.emplace(wanted.command);
}

std::shared_ptr<DeviceStops> DeviceStops::make(const std::vector<WatchedDevice>& devices, bool has_fail_safe,
                                               Complain complain) {
  for (const WatchedDevice& device : devices) check_device(device, has_fail_safe);
  if (!complain) complain = complain_on_stderr;
  return {new DeviceStops(devices, std::move(complain)), [](const DeviceStops* stops) {
            if (stops->home.is_this_one()) delete stops;
          }};
}

DeviceStops::DeviceStops(const std::vector<WatchedDevice>& devices, Complain complain)
    : complain_(std::move(complain)) {
  std::vector<Survivor::Write> writes;
  std::vector<Survivor::Command> commands;
  for (const WatchedDevice& wanted : devices) {
    const Device& device = devices_.emplace_back(wanted);
    const Duration patience = later_by(wanted.period, wanted.deadline);
    if (wanted.write) writes.push_back({device.write.file, device.write.bytes, patience});
    if (device.command) commands.push_back({&*device.command, patience});
  }
  try {
    if (!writes.empty() || !commands.empty()) survivor_.emplace(std::move(writes), commands);
  } catch (const std::system_error& error) {
    throw ClientError(fmt::format(
        "the watchdog cannot start its process, so devices would run on if this one were killed: {}",
        error.what()));
  }
}

DeviceStops::~DeviceStops() {
  std::vector<Survivor::Write> writes;
  std::vector<Survivor::Command> commands;
  for (const Device& device : devices_) {
    if (!device.unwritten.empty() || (device.write.file >= 0 && has_bytes_under_way(device.write.file)))
      writes.push_back({device.write.file, device.unwritten});
    if (device.owes_command && device.command) commands.push_back({&*device.command});
  }
  if (writes.empty() && commands.empty()) return;
  if (const int error = Survivor::leave_behind(std::move(writes), commands); error != 0)
    complain_("a device may run on, since no process could take over its stop: " + text_of_error(error));
}

std::vector<CommandSchedule> DeviceStops::schedules() const {
  std::vector<CommandSchedule> all;
  all.reserve(devices_.size());
  for (const Device& device : devices_) all.push_back(device.schedule);
  return all;
}

void DeviceStops::stop(std::size_t position, const std::function<void()>& fail_safe) {
  Device& device = devices_.at(position);
  if (device.write.file < 0 && !device.command) return fail_safe();
  // A roamer's seats may lapse side by side.
  std::unique_lock turn(device.stopping, std::try_to_lock);
  const bool is_first = turn.owns_lock();
  if (!is_first) {
    fail_safe();
    turn.lock();
  }
  Attempt attempt{device, position, complain_};
  if (is_first) fail_safe();
  attempt.complain_of_write();
  while (!attempt.is_over() && boot_time() < give_up_at_.load()) attempt.go_on();
  attempt.end();
}

}  // namespace tw::client
