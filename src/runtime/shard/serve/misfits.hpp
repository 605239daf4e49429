#pragma once

// The vehicles whose types do not fit a shard's ports. Only a client can tell that, so it reports itself, and
// does so again at each try.

#include <map>

#include "protocol/permit.hpp"
#include "shard/lead/leader_parts.hpp"

namespace tw::shard {

class Misfits {
 public:
  static constexpr Duration remembered_for = std::chrono::minutes{1};

  struct Misfit {
    std::string reason;
    Time first{};
    Time last{};
  };
  /// The pool and the holder, or no pool and the port's name.
  using Key = std::pair<std::string, std::string>;

  explicit Misfits(const LeaderParts& parts) : parts_(parts) {}

  /// Nobody can report a vehicle whose port or seat it could not use.
  void take(ClientId client, const protocol::TellMisfit& told, const protocol::Permit& permit);
  /// Some may be older than `remembered_for`.
  [[nodiscard]] const std::map<Key, Misfit>& all() const { return all_; }

 private:
  [[nodiscard]] std::optional<Key> vehicle_in(const protocol::TellMisfit& told,
                                              const protocol::Permit& permit) const;

  const LeaderParts& parts_;
  std::map<Key, Misfit> all_;
  Time tidy_at_ = Time::min();
};

}  // namespace tw::shard
