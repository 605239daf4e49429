#pragma once

// What a process needs in order to replace itself with a fresh run of the same program.

#include <filesystem>
#include <fstream>
#include <string>
#include <vector>

namespace tw::os {

/// It is this very program, even if its file has been replaced since.
inline constexpr const char* own_program = "/proc/self/exe";

/// The name that this program's file had at the first call. An upgrade puts another file there.
inline const std::string& installed_program() {
  static const std::string* const name = [] {
    constexpr std::string_view once_replaced = " (deleted)";
    std::string path = std::filesystem::read_symlink(own_program);
    if (path.ends_with(once_replaced)) path.resize(path.size() - once_replaced.size());
    return new std::string{path};
  }();
  return *name;
}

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
