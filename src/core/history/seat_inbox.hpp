#pragma once

#include <algorithm>

#include "tagwarden/time.hpp"

namespace tw::history {

/// Which messages a seat's federate takes in. While it is vacant it keeps those that may fall in its next
/// tenure, which begins at the shard's ceiling or later.
struct SeatInbox {
  Tag vacated_at;  // The last step of the latest tenure that is over. What is due by then is tardy.
  Tag first_sent;
  Tag first_due;

  static SeatInbox while_vacant(Tag vacated_at, Tag floor, Time ceiling) {
    return {vacated_at, vacated_at.next(), std::max(floor, Tag{ceiling})};
  }

  /// That of one input, in a tenure. An answer that was sent before it began may be an earlier holder's.
  [[nodiscard]] SeatInbox of_input(bool brings_answers) const {
    return {vacated_at, brings_answers && vacated_at >= Tag{} ? first_due : first_sent, first_due};
  }

  /// The message is no holder's.
  [[nodiscard]] bool passes_by(Tag sent, Tag due) const {
    return due > vacated_at && (sent < first_sent || due < first_due);
  }
  /// A vacant federate's floor, once that message has passed by. A change goes by it.
  [[nodiscard]] Tag floor_past(Tag sent, Tag floor) const {
    return sent < first_sent ? floor : std::max(floor, Tag{sent.time + Duration{1}});
  }
};

}  // namespace tw::history
