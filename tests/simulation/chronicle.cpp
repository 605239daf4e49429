#include "simulation/chronicle.hpp"

#include <bit>

namespace tw::simulation {

Chronicle::Chronicle(World& world)
    : world_(world), versions_(world.shards().size()), tips_(versions_.size()) {
  for (NodeId node = 0; node < world.nodes(); ++node) world.cluster.host(node).probe = this;
}

Written* Chronicle::find(ShardId shard, Index index, Term term) {
  if (index >= versions_[shard].size()) versions_[shard].resize(index + 1);
  for (Written& version : versions_[shard][index]) {
    if (version.entry.term == term) return &version;
  }
  return nullptr;
}

void Chronicle::compare(NodeId node, ShardId shard, const storage::Entry& entry) {
  const Written* original = find(shard, entry.index, entry.term);
  if (original != nullptr &&
      (entry.thin || entry.payload == original->entry.payload || *entry.payload == *original->entry.payload))
    return;
  world_.outcome.fail("copies",
                      "node {} has an entry {} of term {} in shard {} that is not the one first written",
                      node, entry.index, entry.term, shard);
}

void Chronicle::appended(NodeId node, ShardId shard, const storage::Entry& entry, Term previous_term) {
  thin_copies_ += entry.thin ? 1 : 0;
  if (const Written* original = find(shard, entry.index, entry.term)) {
    if (original->previous_term != previous_term)
      world_.outcome.fail("copies", "node {} puts entry {} of shard {} after a wrong one", node, entry.index,
                          shard);
    return compare(node, shard, entry);
  }
  ++written_;
  versions_[shard][entry.index].push_back(
      Written{entry, previous_term, node, world_.now(), world_.local_time(node)});
}

void Chronicle::synced(NodeId node, ShardId shard, Index index, Term term) {
  Written* version = find(shard, index, term);
  if (version == nullptr)
    return world_.outcome.fail("copies", "node {} holds an entry {} of shard {} that nobody wrote", node,
                               index, shard);
  version->synced_on |= 1U << node;
  if (std::popcount(version->synced_on) <= std::ssize(world_.shards()[shard].copies) / 2) return;
  version->safe_at = std::min(version->safe_at, world_.now());
  tips_[shard] = std::max(tips_[shard], {term, index});
}

void Chronicle::was_read(NodeId node, ShardId shard, const storage::Entry& entry) {
  thin_reads_ += entry.thin ? 1 : 0;
  compare(node, shard, entry);
}

History Chronicle::history_of(const ShardSpec& shard) {
  auto [term, index] = tips_[shard.id];
  History history{std::vector<Written>(index), std::vector<std::vector<Sent>>(shard.own_channels())};
  for (Time safe_at = forever; index > 0; --index) {
    const Written* version = find(shard.id, index, term);
    if (version == nullptr) throw Error("shard {} has a hole at entry {}", shard.id, index);
    Written& written = history.entries[index - 1] = *version;
    written.safe_at = safe_at = std::min(safe_at, written.safe_at);
    term = written.previous_term;
  }
  for (const Written& written : history.entries) {
    history::scan_batch(*written.entry.payload, [&](const history::Emit& emit) {
      history.channels.at(emit.channel).push_back({emit.tag, fingerprint(emit.payload), written.entry.index});
    });
  }
  return history;
}

std::vector<History> Chronicle::histories() {
  std::vector<History> all;
  std::uint64_t kept = 0;
  for (const ShardSpec& shard : world_.shards()) kept += all.emplace_back(history_of(shard)).entries.size();
  world_.count("log: entries committed", kept);
  world_.count("log: entries written and never committed", written_ - kept);
  world_.count("log: thinned entries read", thin_reads_);
  world_.count("log: thinned entries sent to a copy", thin_copies_);
  return all;
}

}  // namespace tw::simulation
