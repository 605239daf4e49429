#include "report/report.hpp"

#include "audit/stored_history.hpp"
#include "audit/verifier.hpp"
#include "report/build.hpp"

namespace tw::report {

struct Watcher::State {
  State(const std::filesystem::path& data, bool verify) : history({data}, verify), graph(history.plan()) {
    readers.reserve(history.plan().shards.size());
    for (const ShardSpec& shard : history.plan().shards) readers.emplace_back(graph, shard);
    if (verify) verifier.emplace(history.plan());
  }

  audit::StoredHistory history;
  audit::Graph graph;
  std::vector<TallyReader> readers;
  std::optional<audit::Verifier> verifier;
  audit::StoredHistory::Consumer consume = [this](ShardId shard, const storage::Entry& entry) {
    if (verifier) verifier->feed(shard, entry);
    readers[shard].feed(entry);
  };
};

Watcher::Watcher(const std::filesystem::path& data, bool verify)
    : state_(std::make_unique<State>(data, verify)) {
  state_->history.follow(state_->consume);
}

Watcher::~Watcher() { state_->history.stop_following(); }

nlohmann::ordered_json Watcher::finish(const RunRecord& run) {
  const audit::Violations of_copies = state_->history.finish(state_->consume);
  std::optional<audit::Findings> findings;
  if (state_->verifier) {
    findings = state_->verifier->finish(run.stop_completed);
    findings->violations.add(of_copies);
  }
  std::vector<Tally> tallies;
  tallies.reserve(state_->readers.size());
  for (TallyReader& reader : state_->readers) tallies.push_back(reader.take());
  return build(state_->history.plan(), state_->graph, tallies, run, std::move(findings));
}

}  // namespace tw::report
