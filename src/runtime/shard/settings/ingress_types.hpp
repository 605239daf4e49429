#pragma once

// What a leader's ingress ports take: each version of their types that the table of names has. A client may
// hear of a new field before this shard does. So a message that goes on past the known fields is put off, and
// is malformed only if the shard that keeps the table, asked after it came, knows no more.

#include <map>

#include "shard/lead/leader_parts.hpp"

namespace tw::shard {

class IngressTypes {
 public:
  explicit IngressTypes(const LeaderParts& parts);

  /// Of an ingress type's messages. It stays in its place, and grows with `follow_claims`.
  [[nodiscard]] const Schema& longest(std::uint32_t type) const { return longest_[type]; }
  void follow_claims();

  /// Whether it is too soon to refuse that message of the session, for the bytes after its known fields.
  /// `through` is the last one that has come with it.
  bool puts_off(const history::Session& session, std::uint64_t number, std::uint64_t through);

  /// Rises with each message that is put off.
  [[nodiscard]] std::uint64_t doubts() const { return doubts_; }
  [[nodiscard]] bool is_in_doubt() const { return settled_ < doubts_; }
  /// The shard has every field that was claimed before the first `doubts` arose.
  void settle(std::uint64_t doubts);

 private:
  struct PutOff {
    std::uint64_t holder = 0;
    std::uint64_t through = 0;
    std::uint64_t doubt = 0;
  };

  const LeaderParts& parts_;
  std::vector<Schema> longest_;            // By type.
  std::map<std::string, PutOff> put_off_;  // By session.
  std::uint64_t doubts_ = 0;
  std::uint64_t settled_ = 0;
};

}  // namespace tw::shard
