#pragma once

#include <cstdint>
#include <filesystem>
#include <vector>

namespace tw::containment {

/// How much memory the process has and may still take, in bytes. Once made, it allocates nothing.
class MemoryGauge {
 public:
  /// `root` is where `proc` and `sys` are.
  explicit MemoryGauge(const std::filesystem::path& root = "/");

  /// What is resident, without the pages of files.
  [[nodiscard]] std::int64_t held() const;
  /// The least that the host, each control group above the process and its own limits leave.
  [[nodiscard]] std::int64_t room() const;
  /// The same for a child process that holds so much.
  [[nodiscard]] std::int64_t room_for_child(std::int64_t resident) const;

 private:
  struct Group {
    std::filesystem::path max;
    std::filesystem::path stat;
  };

  std::filesystem::path status_;
  std::filesystem::path host_;
  std::vector<Group> groups_;
};

}  // namespace tw::containment
