#include "node/keeper_watch.hpp"

namespace tw::node {

KeeperWatch::KeeperWatch(ChangePeers& peers, const change::Order& order, std::size_t self, Pace pace)
    : order_(order), patience_(pace.patience) {
  for (std::size_t node = 0; node < order.keepers(); ++node) {
    if (node == self) continue;
    standings_.try_emplace(node, peers, node, change::standing_name(order, node), FileWatch::Wants::news,
                           pace.standings);
    verdicts_.try_emplace(node, peers, node, change::verdict_name(order), FileWatch::Wants::content,
                          pace.verdict);
  }
}

std::optional<change::Standing> KeeperWatch::standing_of(const FileWatch& watch) const try {
  if (!watch.file) return std::nullopt;
  return folder::unpack<change::Standing>(*watch.file, order_.id, "a standing");
} catch (const Error&) {
  return std::nullopt;  // Its damage must not end the nodes that read it.
}

std::vector<change::Keeper> KeeperWatch::keepers(const change::Standing& own) const {
  std::vector<change::Keeper> all(order_.keepers(), {own});
  for (const auto& [node, watch] : standings_) all[node] = {standing_of(watch), is_silent(node)};
  return all;
}

std::optional<change::Verdict> KeeperWatch::verdict(const change::Standing& own) const {
  for (const auto& [node, watch] : verdicts_) {
    try {
      if (watch.file) return folder::unpack<change::Verdict>(*watch.file, order_.id, "the verdict");
    } catch (const Error&) {
      continue;  // Another keeper has it too.
    }
  }
  if (!change::have_most_withdrawn(keepers(own))) return std::nullopt;
  return change::Verdict{.obstacles = {"too few of the nodes stopped for it"}};
}

bool KeeperWatch::has_any_stopped() const {
  return std::ranges::any_of(standings_, [this](const auto& each) {
    const std::optional<change::Standing> standing = standing_of(each.second);
    return standing && !standing->has_withdrawn;
  });
}

bool KeeperWatch::is_silent(std::size_t node) const {
  const auto watch = standings_.find(node);
  return watch != standings_.end() && watch->second.lull() > patience_;
}

std::optional<std::size_t> KeeperWatch::lost_in_combining() const {
  for (const auto& [node, watch] : standings_) {
    if (watch.has_hung_up() && standing_of(watch).value_or(change::Standing{}).is_combining) return node;
  }
  return std::nullopt;
}

}  // namespace tw::node
