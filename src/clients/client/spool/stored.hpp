#pragma once

// The records of a spool's file. Their fields are its format. Times count from the Unix epoch.

#include <optional>

#include "tagwarden/bytes.hpp"
#include "tagwarden/presence.hpp"
#include "tagwarden/schema.hpp"
#include "tagwarden/time.hpp"

namespace tw::client::spooled {

/// A spool sends one sequence of messages and sign-offs. This is the place after that many of each.
struct Place {
  std::int64_t messages = 0;
  std::int64_t sign_offs = 0;
  friend auto operator<=>(const Place&, const Place&) = default;
};

/// A reading of the host's boot clock.
struct Uptime {
  std::uint64_t boot = 0;
  Duration since_boot{};
};

struct Message {
  Duration made{};
  std::optional<Uptime> uptime;  // Only if `made` is by the host's clock, which may be wrong.
  Bytes payload;
};

/// It ends a tenure, so there is a sign-on before each.
struct SignOff {
  std::int64_t after_message = 0;
  Sign why = Sign::parked;
};

/// What a federation has saved of a session.
struct Count {
  std::int64_t messages = 0;
  std::int64_t items = 0;  // With progress and signs.
};

/// It carries a stretch of the sequence: messages, and then at most one sign-off. The stretch only grows, so
/// a count means the same in whichever federation, or backup of one, it is found.
struct Session {
  std::string name;
  std::int64_t generation = 0;
  Place from;
  std::int64_t bound = 0;             // How many messages it may have sent.
  std::int64_t sign_off_item = 0;     // Which of its items is the sign-off, if it may have sent one.
  std::vector<std::int64_t> skipped;  // In format 1, a session went on past a message that was set aside.

  [[nodiscard]] Place reach(Count count) const {
    Place place{from.messages + count.messages, from.sign_offs};
    for (const std::int64_t number : skipped) place.messages += number <= place.messages ? 1 : 0;
    if (sign_off_item != 0 && count.items >= sign_off_item) ++place.sign_offs;
    return place;
  }
  [[nodiscard]] Place end() const { return reach({bound, sign_off_item}); }

  [[nodiscard]] bool can_stand_for(const Session& fresh) const {
    return from == fresh.from && generation == fresh.generation && sign_off_item == 0 && skipped.empty();
  }
};

/// All before the place was saved by that time.
struct Saving {
  Place through;
  Duration by{};
};

/// Each commit writes this. Only the records that it counts exist, whatever else the file holds.
struct Head {
  Place pruned;
  Place saved;  // As a federation last said.
  Place taken;
  std::vector<Saving> savings;  // Those that have yet to be pruned.
  std::int64_t sessions_forgotten = 0;
  std::int64_t sessions_begun = 0;
  Sign wanted = Sign::on;
  bool lacks_sign_off = false;  // It signed off in format 1, which kept no record of that.
};

enum class Fault : std::uint8_t { damaged, other_type, key_twice, discarded, other_meaning };

struct SetAside {
  std::int64_t number = 0;
  Fault fault = Fault::damaged;
};

/// The units and enumerators by which messages were encoded.
struct Meaning {
  Facts declared;  // By the program.
  Facts
      presumed;  // The port's, as the spool knew them. A program that gives bare numbers may know newer ones.
  friend bool operator==(const Meaning&, const Meaning&) = default;
};

/// The messages from `first` until the next era. The list of eras is the second record of the notes.
struct Era {
  std::int64_t first = 0;
  Meaning meaning;
};

/// What seldom changes.
struct Notes {
  std::string destination;
  std::optional<Schema> schema;
  Facts of_program;
  Facts of_port;
  Duration origin{};
  std::vector<std::uint64_t> federations;  // That it has sent to. Each later one is a restored one.
  std::vector<SetAside> set_aside;         // In order.
  std::vector<std::string> former_destinations;
};

}  // namespace tw::client::spooled
