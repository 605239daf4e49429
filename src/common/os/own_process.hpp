#pragma once

// What a process needs in order to replace itself with a fresh run of the same program.

#include <fstream>
#include <string>
#include <vector>

namespace tw::os {

/// It is this very program, even if its file has been replaced since.
inline constexpr const char* own_program = "/proc/self/exe";

inline std::vector<std::string> own_arguments() {
  std::vector<std::string> arguments;
  std::ifstream command_line{"/proc/self/cmdline"};
  for (std::string argument; std::getline(command_line, argument, '\0');) arguments.push_back(argument);
  return arguments;
}

/// As `execve` takes them.
inline std::vector<char*> pointers_to(std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  pointers.reserve(strings.size() + 1);
  for (std::string& text : strings) pointers.push_back(text.data());
  pointers.push_back(nullptr);
  return pointers;
}

}  // namespace tw::os
