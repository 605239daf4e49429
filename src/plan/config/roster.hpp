#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <unordered_map>
#include <vector>

namespace tw::config {

/// Refuses text that could not stand between a name's brackets, in a pattern or in an MQTT topic.
void check_key(std::string_view key);

/// The keys of a bank's members. A member is given as its position among them.
class Roster {
 public:
  Roster(std::string bank, std::vector<std::string> keys);

  [[nodiscard]] const std::string& key(std::uint32_t member) const { return keys_[member]; }
  /// The first member with that key, or `none`.
  [[nodiscard]] std::uint32_t find(std::string_view key) const;
  /// Throws Error, with a suggestion.
  [[nodiscard]] std::uint32_t at(std::string_view key) const;
  /// The members that the text between a pattern's brackets names: keys, and ranges such as AGV-1..AGV-20,
  /// which may have gaps. Throws Error, also once their steps have used up `may_step_over` keys.
  [[nodiscard]] std::vector<std::uint32_t> select(std::string_view list,
                                                  std::size_t* may_step_over = nullptr) const;

 private:
  /// "AGV-007" is the stem "AGV-" and the number 7.
  struct Numbered {
    std::string stem;
    std::uint64_t number = 0;
    std::uint32_t member = 0;
    friend auto operator<=>(const Numbered&, const Numbered&) = default;
  };

  static bool split(const std::string& key, Numbered& parts);
  void add_range(std::vector<std::uint32_t>& members, const std::string& range,
                 std::size_t* may_step_over) const;

  std::string bank_;
  std::vector<std::string> keys_;
  std::unordered_map<std::string, std::uint32_t> members_;
  std::vector<Numbered> numbered_;  // Sorted.
};

}  // namespace tw::config
