#pragma once

// The sizes past which a file is refused. docs/federation-file.md states them.

#include <cstdint>

namespace tw::config::limits {

inline constexpr std::uint32_t federates = 2'000'000;
inline constexpr std::uint32_t connections = 10'000'000;
inline constexpr std::uint32_t durable_outputs = 100'000;
inline constexpr std::uint32_t slots = 10'000'000;
inline constexpr std::uint32_t mentions = 10'000'000;  // Of federates, in groups and budgets.
inline constexpr std::uint32_t rows = 10'000'000;
inline constexpr std::uint32_t columns = 1'000;
inline constexpr std::uint32_t nodes = 10'000;
inline constexpr std::uint32_t threads = 256;
inline constexpr std::uint32_t copies = 5;
inline constexpr std::uint32_t name_length = 100;
inline constexpr std::uint32_t dots = 1'000;
inline constexpr std::uint32_t toml_values = 5'000'000;
inline constexpr std::uint32_t problems = 200;
inline constexpr std::uint64_t params_bytes = std::uint64_t{1} << 30U;
inline constexpr std::uint64_t toml_bytes = std::uint64_t{64} << 20U;
inline constexpr std::uint64_t csv_bytes = std::uint64_t{256} << 20U;

}  // namespace tw::config::limits
