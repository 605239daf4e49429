#include "operate/text.hpp"

#include <fmt/core.h>

#include "base/text.hpp"

namespace tw::operate {

std::string rough(Duration duration) {
  if (duration == forever) return to_text(duration);
  Duration step = std::chrono::microseconds{10};
  while (step < std::chrono::seconds{1} && std::chrono::abs(duration) >= 1000 * step) step *= 10;
  return to_text(duration / step * step);
}

std::string rough_size(std::uint64_t bytes) {
  if (bytes < 1024) return fmt::format("{} B", bytes);
  double size = static_cast<double>(bytes) / 1024;
  for (const char* unit : {"KiB", "MiB", "GiB"}) {
    if (size < 1024) return fmt::format("{:.1f} {}", size, unit);
    size /= 1024;
  }
  return fmt::format("{:.1f} TiB", size);
}

std::string count_of(std::uint64_t count, const std::string& noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

}  // namespace tw::operate
