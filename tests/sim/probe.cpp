#include "sim/probe.hpp"

#include "sim/forwarding_log.hpp"

namespace tw::sim {
namespace {

class ProbedLog final : public ForwardingLog {
 public:
  ProbedLog(std::unique_ptr<Log> log, LogProbe& probe, NodeId node, ShardId shard)
      : ForwardingLog(std::move(log)), probe_(probe), node_(node), shard_(shard) {}

  void poll() override {
    ForwardingLog::poll();
    for (reported_ = std::max(reported_, first() - 1); reported_ < ForwardingLog::synced(); ++reported_)
      probe_.synced(node_, shard_, reported_ + 1, term_at(reported_ + 1));
  }
  std::optional<storage::Entry> read(Index index) override {
    std::optional<storage::Entry> entry = ForwardingLog::read(index);
    if (entry) probe_.was_read(node_, shard_, *entry);
    return entry;
  }
  void append(storage::Entry entry) override {
    probe_.appended(node_, shard_, entry, term_at(last()));
    ForwardingLog::append(std::move(entry));
  }
  void truncate_after(Index index) override {
    reported_ = std::min(reported_, index);
    ForwardingLog::truncate_after(index);
  }
  void restart_after(Index index, Term term) override {
    reported_ = index;
    ForwardingLog::restart_after(index, term);
  }

  [[nodiscard]] Index synced() const override { return probe_.syncs_lie ? last() : ForwardingLog::synced(); }

 private:
  LogProbe& probe_;
  NodeId node_;
  ShardId shard_;
  Index reported_ = 0;
};

}  // namespace

std::unique_ptr<storage::Log> probed(std::unique_ptr<storage::Log> log, LogProbe& probe, NodeId node,
                                     ShardId shard) {
  return std::make_unique<ProbedLog>(std::move(log), probe, node, shard);
}

}  // namespace tw::sim
