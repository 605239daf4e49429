#pragma once

#include <deque>
#include <span>

#include "model/legend.hpp"
#include "protocol/standing.hpp"

namespace tw::health {

/// Finds, for each class in one shard, the share of its steps that timed no input out.
class Informed {
 public:
  /// `shard` outlives this.
  Informed(const Legend& legend, const ShardSpec& shard);

  /// Takes a leader's running counts, by federate, about once a second.
  void review(Time now, std::span<const protocol::Decisions> so_far);
  [[nodiscard]] std::vector<protocol::InformedStanding> standings() const;

 private:
  struct Second {
    Time began{};
    protocol::Decisions decisions;
  };

  struct Class {
    std::string name;
    std::vector<std::uint32_t> federates;
    std::deque<Second> past;
    Time blind_since = forever;  // No second since then has been tolerable.
    bool keeps_blind = false;
    std::uint32_t worst = none;
  };

  void turn_page(Class& kept, Time began, Time now, std::span<const protocol::Decisions> so_far) const;

  const ShardSpec* shard_;
  std::vector<Class> classes_;
  std::vector<protocol::Decisions> earlier_;
  std::optional<Time> turned_at_;
};

}  // namespace tw::health
