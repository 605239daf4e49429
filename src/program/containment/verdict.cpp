#include "containment/verdict.hpp"

#include <dlfcn.h>
#include <fmt/core.h>

#include <filesystem>

namespace tw::containment {

const char* describe(Offence offence) {
  switch (offence) {
    case Offence::bad_access:
      return "it crashed on a bad address, or overflowed its stack";
    case Offence::bad_instruction:
      return "it crashed on a division by zero or an illegal instruction";
    case Offence::aborted:
      return "it aborted";
    case Offence::exited:
      return "it called exit";
    case Offence::spun:
      return "it ran for longer than its time_limit";
    case Offence::blocked:
      return "it was blocked for longer than its time_limit";
    case Offence::hoarded:
      return "it was about to take all of the node's memory";
  }
  return "it failed";
}

std::string locate(const void* place) {
  Dl_info object{};
  if (::dladdr(place, &object) == 0) return fmt::format("{}", place);
  std::filesystem::path file = object.dli_fname;
  // Kept code is loaded through a descriptor, whose name says which it is.
  std::error_code unnamed;
  if (file.parent_path() == "/proc/self/fd") file = std::filesystem::read_symlink(file, unnamed);
  return fmt::format("{}+{:#x}", file.filename().string(),
                     static_cast<const char*>(place) - static_cast<const char*>(object.dli_fbase));
}

}  // namespace tw::containment
