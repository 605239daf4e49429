#pragma once

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>
#include <map>

#include "tagwarden/bytes.hpp"

namespace tw::test {

/// A committed file of "name = value" lines, which nobody may edit once it is released. Each must be checked.
class Record {
 public:
  explicit Record(const std::filesystem::path& name) : today_(OUTPUT / name) {
    std::ifstream file{RECORDED / name};
    for (std::string line; std::getline(file, line);) {
      const std::size_t sign = line.find(" = ");
      lines_[line.substr(0, sign)] = line.substr(sign + 3);
    }
    unchecked_ = lines_;
    std::filesystem::create_directories(today_.parent_path());
    out_.open(today_);
  }
  ~Record() {
    for (const auto& [name, value] : unchecked_) ADD_FAILURE() << name << " is recorded, and is gone";
  }
  Record(const Record&) = delete;
  Record& operator=(const Record&) = delete;

  void expect_text(const std::string& name, const std::string& today) {
    out_ << name << " = " << today << '\n';
    unchecked_.erase(name);
    EXPECT_EQ(today, lines_[name]) << name << " is not as recorded. See docs/internals/protocol.md, and "
                                   << today_;
  }

  /// Returns the recorded bytes, for the caller to read.
  Bytes expect(const std::string& name, ByteView today) {
    expect_text(name, fmt::format("{:02x}", fmt::join(today, "")));
    if (lines_[name].empty()) return copy_of(today);  // So that one run lists all that is new.
    Bytes recorded;
    for (std::size_t at = 0; at < lines_[name].size(); at += 2)
      recorded.push_back(std::stoi(lines_[name].substr(at, 2), nullptr, 16));
    return recorded;
  }

 private:
  std::filesystem::path today_;
  std::map<std::string, std::string> lines_;
  std::map<std::string, std::string> unchecked_;
  std::ofstream out_;
};

}  // namespace tw::test
