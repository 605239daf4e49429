#pragma once

#include <map>
#include <tuple>
#include <vector>

#include "history/clocks.hpp"

namespace tw::shard {

/// An earlier lead that is below this merges with `lead`, so that one that dwindles leaves few entries.
Duration close_to(Duration lead);

/// How much older than their tags say a shard's messages may be, by where they come from. A message may
/// wait for any length of time, so no lead expires.
class LeadBook {
 public:
  struct Found {
    Duration by{};
    bool may_be_more = false;
  };

  /// Returns false if the book says as much already.
  bool add(history::Lead lead);

  /// Of a message that was made at that time. `link` is `none` for one of the shard's own channels.
  [[nodiscard]] Found find(std::uint32_t link, std::uint32_t channel, Time made) const;
  [[nodiscard]] Time last_affected() const { return last_affected_; }
  [[nodiscard]] std::vector<history::Lead> all() const;
  [[nodiscard]] std::vector<history::Lead> of_own_channels() const;

 private:
  /// The link, the channel, and whether the leads are unknown.
  using Source = std::tuple<std::uint32_t, std::uint32_t, bool>;

  [[nodiscard]] Duration lead_of(Source source, Time made) const;

  std::map<Source, std::vector<history::Lead>> leads_;  // Later ones are smaller.
  Time last_affected_ = Time::min();
};

}  // namespace tw::shard
