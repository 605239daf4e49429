#pragma once

#include <map>

#include "change/agreement.hpp"
#include "node/file_watch.hpp"

namespace tw::node {

/// What the keepers of a change show: how each stands, and the verdict once any of them has it.
class KeeperWatch {
 public:
  struct Pace {
    Duration standings{};
    Duration verdict{};
    Duration patience = forever;  // With a keeper that shows no standing.
  };

  /// `self` is this node's position in the order. The first two outlive this.
  KeeperWatch(ChangePeers& peers, const change::Order& order, std::size_t self, Pace pace);

  /// With its `own` standing, if it is one of them.
  [[nodiscard]] std::vector<change::Keeper> keepers(const change::Standing& own) const;
  [[nodiscard]] std::optional<change::Verdict> verdict(const change::Standing& own) const;
  /// Whether the federation is known to have stopped for the change.
  [[nodiscard]] bool has_any_stopped() const;
  [[nodiscard]] bool is_silent(std::size_t node) const;
  /// Even if it has no standing, as one of format 5 or earlier.
  [[nodiscard]] bool answers(std::size_t keeper) const {
    return standings_.at(keeper).silence() <= patience_;
  }
  /// A keeper whose process has ended while it combined.
  [[nodiscard]] std::optional<std::size_t> lost_in_combining() const;

 private:
  [[nodiscard]] std::optional<change::Standing> standing_of(const FileWatch& watch) const;

  const change::Order& order_;
  Duration patience_;
  std::map<std::size_t, FileWatch> standings_;
  std::map<std::size_t, FileWatch> verdicts_;
};

}  // namespace tw::node
