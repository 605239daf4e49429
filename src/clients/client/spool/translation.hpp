#pragma once

#include <map>
#include <set>
#include <span>

#include "client/spool/stored.hpp"

namespace tw::client {

/// Encodes spooled messages by the units and enumerators that their port has now.
class Translation {
 public:
  Translation(const Schema& schema, const spooled::Meaning& meaning, const Facts& of_port);

  /// The payload must conform. There is none if the port cannot say the same, or if its meaning is in doubt.
  [[nodiscard]] std::optional<Bytes> of(ByteView payload) const;

 private:
  /// One that the port reads otherwise.
  struct Field {
    bool is_declared = false;
    std::int64_t times = 1;
    std::int64_t over = 1;
    std::map<std::string, std::string> renumbered;
    std::set<std::string> renamed;
    std::set<std::string> named;  // All numbers that had names.
    bool has_grown = false;

    template <class Number>
    [[nodiscard]] std::optional<Number> translate(Number number) const;
  };

  void compare(const Facts& before, const Facts& now, bool is_declared);
  bool copy(std::size_t position, const std::string& path, ByteView& in, Bytes& out) const;

  const Schema& schema_;
  std::map<std::string, Field> fields_;  // By path.
};

}  // namespace tw::client
