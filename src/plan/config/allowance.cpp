#include "config/allowance.hpp"

#include "base/text.hpp"

namespace tw::config {

Allowance read_allowance(const Section& reader, const Retention& retention) {
  constexpr std::uint64_t least_kib = 64;
  Allowance allowance;
  reader.read("when_full", allowance.gaps, [](const Value& choice) {
    if (choice != "stop" && choice != "gap")
      throw Error(R"(expected "stop" or "gap", not {})", quoted(choice));
    return choice == "gap";
  });
  reader.read("allowance", allowance.bytes, [&](const Value& size) {
    const std::uint64_t bytes = parse_size(as_text(size));
    if (bytes < least_kib << 10U) throw Error("it must be at least {} KiB", least_kib);
    if (bytes > retention.quota_bytes) throw Error("it must not be more than retention.quota");
    // Such readers share half of a shard's room.
    if (allowance.gaps && bytes > retention.quota_bytes / 2)
      throw Error(R"(with when_full = "gap" it must not be more than half of retention.quota)");
    return bytes;
  });
  return allowance;
}

}  // namespace tw::config
