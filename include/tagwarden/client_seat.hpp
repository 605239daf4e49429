#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "tagwarden/client_error.hpp"
#include "tagwarden/time.hpp"

namespace tw {

/// One holder's tenure of a seat.
struct Seat {
  std::string pool;
  std::string holder;
  Tag since;                         // Of the sign-on. It is the same when the holder asks again.
  Tag first_tag;                     // The first that all its ports took, when the holder asked.
  std::vector<std::string> members;  // Such as "pose[17]" and "guard[17]".

  /// Makes "guard[17].brake" of "guard.brake", and "pose[17]" of "pose".
  [[nodiscard]] std::string name_of(std::string_view port) const {
    const std::string_view bank = port.substr(0, port.find('.'));
    for (const std::string& member : members) {
      if (member.substr(0, member.find('[')) == bank) return member + std::string{port.substr(bank.size())};
    }
    throw ClientError("a seat of " + pool + " has no " + std::string{bank});
  }
};

}  // namespace tw
