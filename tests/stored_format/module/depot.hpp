#pragma once

#include <cstdint>
#include <string>

struct Crate {
  std::int64_t number = 0;
  std::string label;
};

struct Tally {
  Crate crate;
  std::int64_t total = 0;  // Of the numbers so far.
};
