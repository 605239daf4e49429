#pragma once

// How the threads that stop devices, and never take the GIL, have Python call `on_lapse`.

#include "native/client.hpp"

namespace tw::python {

/// Period, deadline, `write`, `command`, and whether it has its own watchdog and `on_lapse`.
using Device = std::tuple<Duration, Duration, std::optional<std::pair<int, std::string>>,
                          std::vector<std::string>, bool, bool>;

/// A device whose `on_lapse` is owed, or a complaint. The last has neither.
using Lapses = std::vector<std::pair<std::optional<std::size_t>, std::string>>;

/// A Python thread reads the pipe `wake`.
inline void tell_of_lapse(Mailbox<Lapses>& lapses, int wake, std::optional<std::size_t> device,
                          const std::string& complaint) {
  lapses.open([&](Lapses& all) {
    all.emplace_back(device, complaint);
    std::ignore = ::write(wake, "!", 1);  // A pipe that is full wakes its reader too.
  });
}

}  // namespace tw::python
