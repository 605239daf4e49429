#include "operate/drain.hpp"

#include <fmt/core.h>

#include <set>
#include <thread>

#include "base/error.hpp"

namespace tw::operate {
namespace {

using namespace std::chrono_literals;
using Lines = std::vector<std::string>;

constexpr Duration between_looks = 100ms;
constexpr Duration trial = 1s;
constexpr Duration first_remark = 2s;

/// A spare that stands in for the planned leader does not.
bool gets_lead_back(const client::ShardState& shard, NodeId node) {
  return shard.copy_on(node) != nullptr && shard.planned.front() == node;
}

}  // namespace

Neighbourhood::Neighbourhood(client::Operator& federation, const std::string& name, Progress progress)
    : federation_(federation), progress_(std::move(progress)), survey_(federation.outline()) {
  while (node_ < survey_.nodes.size() && node().entry.name != name) ++node_;
  if (node_ == survey_.nodes.size())
    throw Error("there is no node \"{}\"; `tagwarden status --all` lists them", name);
  find_neighbours();
}

bool Neighbourhood::find_neighbours() {
  std::set<NodeId> nodes{nodes_.begin(), nodes_.end()};
  nodes.insert(node_);
  shards_.clear();
  for (ShardId shard = 0; shard < survey_.shards.size(); ++shard) {
    if (survey_.shards[shard].copy_on(node_) == nullptr) continue;
    shards_.push_back(shard);
    for (const client::CopyState& copy : survey_.shards[shard].copies) nodes.insert(copy.node);
  }
  const bool grew = nodes.size() > nodes_.size();
  nodes_.assign(nodes.begin(), nodes.end());
  return grew;
}

const client::NodeState& Neighbourhood::look() {
  // The answers may show that copies have moved.
  do {
    federation_.update(survey_, nodes_, true);
  } while (find_neighbours());
  return node();
}

Lines Neighbourhood::await(Duration limit, const std::function<Lines()>& obstacles) {
  const auto began = std::chrono::steady_clock::now();
  for (Duration remark_at = first_remark;; std::this_thread::sleep_for(between_looks)) {
    look();
    Lines left = obstacles();
    const Duration waited = std::chrono::steady_clock::now() - began;
    if (left.empty() || waited >= limit) return left;
    if (auto end = end_of_federation()) return {std::move(*end)};
    if (waited < remark_at || !progress_) continue;
    remark_at = waited + std::min<Duration>(waited, 15s);
    progress_(fmt::format("{}: waiting, since {}{}", node().entry.name, left.front(),
                          left.size() > 1 ? fmt::format(" (and {} more)", left.size() - 1) : ""));
  }
}

std::optional<std::string> Neighbourhood::end_of_federation() const {
  const auto down = [this](NodeId node) { return survey_.nodes[node].failure.has_value(); };
  if (nodes_.size() > 1 && std::ranges::all_of(nodes_, down))
    return "neither it nor any node that shares a shard with it answers";
  for (const ShardId shard : shards_) {
    const client::CopyState* leader = survey_.shards[shard].leader();
    if (leader != nullptr && leader->status->stop && leader->status->stop->time < leader->status->now)
      return "the federation is stopping";
  }
  return std::nullopt;
}

Lines Neighbourhood::outages() const {
  Lines lines;
  for (const ShardId shard : shards_) {
    if (auto outage = client::certain_outage(survey_, shard, node_)) lines.push_back(std::move(*outage));
  }
  return lines;
}

Lines Neighbourhood::risks() const {
  Lines lines;
  for (const ShardId shard : shards_) {
    if (auto risk = client::passing_risk(survey_, shard, node_)) lines.push_back(std::move(*risk));
  }
  return lines;
}

bool Neighbourhood::leads(ShardId shard) const {
  const client::CopyState* leader = survey_.shards[shard].leader();
  return leader != nullptr && leader->node == node_;
}

Lines Neighbourhood::await_safety(Duration limit) {
  return await(limit, [this] { return risks(); });
}

Lines Neighbourhood::await_handover(Duration limit) {
  return await(limit, [this] {
    Lines lines = risks();
    for (const ShardId id : shards_) {
      const client::ShardState& shard = survey_.shards[id];
      if (shard.pinned || shard.copies.size() == 1 || !leads(id)) continue;
      const bool nowhere = std::ranges::all_of(
          shard.copies, [this](const client::CopyState& copy) { return survey_.nodes[copy.node].drained; });
      lines.push_back(
          fmt::format("it still leads shard {}{}", id, nowhere ? ", whose other nodes are drained too" : ""));
    }
    return lines;
  });
}

Lines Neighbourhood::watch_for_overload(Duration length) {
  for (const auto end = std::chrono::steady_clock::now() + length; std::chrono::steady_clock::now() < end;) {
    std::this_thread::sleep_for(between_looks);
    look();
    for (const ShardId id : shards_) {
      const client::ShardState& shard = survey_.shards[id];
      const client::CopyState* leader = shard.leader();
      if (!shard.realtime || !gets_lead_back(shard, node_) || leader == nullptr || leader->node == node_ ||
          leader->status->hold != protocol::Hold::catching_up)
        continue;
      return {fmt::format("{} cannot keep up with shard {} on top of its own work",
                          survey_.nodes[leader->node].entry.name, id)};
    }
  }
  return {};
}

Lines Neighbourhood::await_return(std::uint64_t earlier, Duration limit) {
  return await(limit, [this, earlier]() -> Lines {
    if (node().failure) return {fmt::format("it is unreachable ({})", *node().failure)};
    if (node().process == earlier) return {"it is still the same process"};
    Lines lines;
    for (const ShardId shard : shards_) {
      const client::CopyState& copy = *survey_.shards[shard].copy_on(node_);
      if (auto trouble = client::trouble_of(survey_, shard, copy)) lines.push_back(std::move(*trouble));
      if (survey_.shards[shard].leader() == nullptr)
        lines.push_back(fmt::format("shard {} has no leader", shard));
    }
    return lines;
  });
}

Lines Neighbourhood::await_handback(Duration limit, bool bulk_too) {
  return await(limit, [this, bulk_too] {
    Lines lines;
    for (const ShardId shard : shards_) {
      if (!bulk_too && !survey_.shards[shard].realtime) continue;
      if (gets_lead_back(survey_.shards[shard], node_) && !leads(shard))
        lines.push_back(fmt::format("it does not lead shard {} yet", shard));
    }
    return lines;
  });
}

DrainResult drain(client::Operator& federation, const std::string& node, Duration limit, Progress progress) {
  Neighbourhood around{federation, node, std::move(progress)};
  around.look();
  around.set_drained(true);
  Lines obstacles = around.await_handover(limit);
  if (obstacles.empty()) obstacles = around.watch_for_overload(trial);
  // An heir may have died of its new work.
  if (obstacles.empty()) obstacles = around.await_handover(limit);
  return {around.outages(), std::move(obstacles)};
}

Lines undrain(client::Operator& federation, const std::string& node, Duration limit, Progress progress) {
  Neighbourhood around{federation, node, std::move(progress)};
  around.look();
  around.set_drained(false);
  return around.await_handback(limit, true);
}

}  // namespace tw::operate
