#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "tagwarden/time.hpp"

struct Charge {
  std::int64_t amount = 0;
  std::optional<std::string> note;
};

struct Move {
  std::int64_t amount = 0;
  std::optional<tw::Time> first_tag;
};

struct Balance {
  std::int64_t amount = 0;
  std::int64_t total = 0;
};

struct Statement {
  std::int64_t total = 0;
  std::string signs;  // "p1 o1 ": slot 1 has parked, and signed on again.
};
