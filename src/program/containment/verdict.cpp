#include "containment/verdict.hpp"

#include <dlfcn.h>
#include <fmt/core.h>

#include <filesystem>
#include <regex>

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
  const std::filesystem::path file = object.dli_fname;
  std::string name = file.filename();
  // A stored module is loaded through a descriptor, whose name says which it is.
  static const std::regex in_memory{R"(/memfd:(\w+):(.*) \(deleted\))"};
  if (std::error_code unnamed; file.parent_path() == "/proc/self/fd")
    name = std::regex_replace(std::filesystem::read_symlink(file, unnamed).string(), in_memory, "$1/$2");
  return fmt::format("{}+{:#x}", name,
                     static_cast<const char*>(place) - static_cast<const char*>(object.dli_fbase));
}

}  // namespace tw::containment
