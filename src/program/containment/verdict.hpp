#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "model/federation.hpp"
#include "order/bar_date.hpp"
#include "order/occasion.hpp"

namespace tw::containment {

enum class Offence : std::uint8_t { bad_access, bad_instruction, aborted, exited, spun, blocked, hoarded };

/// Why a call into the module was abandoned.
struct Verdict {
  FederateId federate = 0;
  Offence offence = Offence::bad_access;
  const void* place = nullptr;   // The instruction that it had come to.
  const char* reason = nullptr;  // With any Python traceback. Null in one from an earlier process.
  order::Occasion occasion{};

  std::optional<order::BarDate> date;  // Once its shard has barred the federate.
};

/// Safe in a signal handler.
const char* describe(Offence offence);

/// Such as "3f9a0c1b7d2e4a66/module.so+0x1a2b", for addr2line on that file in the folder's `code`.
std::string locate(const void* place);

}  // namespace tw::containment
