#pragma once

// Each checkpoint holds all of a shard's sessions, and must fit in one log entry. So their room is bounded,
// and one owner may have only as much of it as is still free, which always leaves some for the others.

#include <cstddef>
#include <map>
#include <set>
#include <string>

#include "history/notes.hpp"

namespace tw::shard {

class SessionShares {
 public:
  /// For an owner who has the shard to itself. All together have twice as much at most.
  static constexpr std::size_t max_sessions = 65'536;  // Lasting ones, and again fleeting ones.
  static constexpr std::size_t max_places = 524'288;

  struct Share {
    std::size_t fleeting = 0;
    std::size_t lasting = 0;
    std::size_t places = 0;  // The ports that its sessions have counts for, and the shards that they list.
  };

  /// A later publisher has something to learn from it. Any other session is fleeting.
  static bool is_lasting(const history::Session& session);
  /// What a session's list of them counts for.
  static std::size_t places_for(const std::vector<history::BrokerQueue>& queues);

  void add(const history::Session& session);
  void remove(const history::Session& session);
  /// For a session that is lasting already.
  void add_places(const std::string& owner, std::size_t places);

  /// Whatever their owner holds.
  [[nodiscard]] bool has_places_for_anyone(std::size_t places) const {
    return all_.places + places <= max_places;
  }
  [[nodiscard]] Share held_by(const std::string& owner) const;
  /// How much more it may take.
  [[nodiscard]] Share room_for(const std::string& owner) const;
  [[nodiscard]] const std::set<std::string>& fleeting_of(const std::string& owner) const;

 private:
  struct Owner {
    std::set<std::string> fleeting;
    std::size_t lasting = 0;
    std::size_t places = 0;
  };

  std::map<std::string, Owner> owners_;
  Share all_;
};

}  // namespace tw::shard
