#include "sim/probe.hpp"

#include "storage/repairs.hpp"

namespace tw::sim {
namespace {

class ProbedLog final : public storage::Log {
 public:
  ProbedLog(std::unique_ptr<Log> log, LogProbe& probe, NodeId node, ShardId shard)
      : log_(std::move(log)), probe_(probe), node_(node), shard_(shard) {}

  void poll() override {
    log_->poll();
    if (repairs()->is_in_doubt()) return;
    for (reported_ = std::max(reported_, first() - 1); reported_ < log_->synced(); ++reported_)
      probe_.synced(node_, shard_, reported_ + 1, term_at(reported_ + 1));
  }
  std::optional<storage::Entry> read(Index index) override {
    std::optional<storage::Entry> entry = log_->read(index);
    if (entry) probe_.was_read(node_, shard_, *entry);
    return entry;
  }
  void append(storage::Entry entry) override {
    probe_.appended(node_, shard_, entry, term_at(last()));
    log_->append(std::move(entry));
  }
  void keep_cached_from(Index index) override { log_->keep_cached_from(index); }
  void set_syncs_awaited(bool awaited) override { log_->set_syncs_awaited(awaited); }
  void truncate_after(Index index) override {
    reported_ = std::min(reported_, index);
    log_->truncate_after(index);
  }
  void restart_after(Index index, Term term) override {
    reported_ = index;
    log_->restart_after(index, term);
  }

  void trim_before(Index index) override { log_->trim_before(index); }
  void thin_before(Index index, storage::Thinner thinner) override { log_->thin_before(index, thinner); }
  void thin_again(Index from, Index before, const storage::Thinner& thinner) override {
    log_->thin_again(from, before, thinner);
  }
  void save_ballot(const storage::Ballot& ballot) override { log_->save_ballot(ballot); }
  [[nodiscard]] Index first() const override { return log_->first(); }
  [[nodiscard]] Index last() const override { return log_->last(); }
  [[nodiscard]] Index synced() const override { return probe_.syncs_lie ? last() : log_->synced(); }
  [[nodiscard]] Term term_at(Index index) const override { return log_->term_at(index); }
  [[nodiscard]] Index needed_from() const override { return log_->needed_from(); }
  [[nodiscard]] const storage::Ballot& ballot() const override { return log_->ballot(); }
  [[nodiscard]] bool settled() const override { return log_->settled(); }
  [[nodiscard]] std::uint64_t stored_bytes() const override { return log_->stored_bytes(); }
  [[nodiscard]] Index start_of_newest(std::uint64_t bytes) const override {
    return log_->start_of_newest(bytes);
  }
  [[nodiscard]] std::uint64_t free_bytes() const override { return log_->free_bytes(); }
  [[nodiscard]] bool disk_full() const override { return log_->disk_full(); }
  [[nodiscard]] const std::optional<std::string>& failure() const override { return log_->failure(); }
  [[nodiscard]] bool damaged() const override { return log_->damaged(); }
  storage::Repairs* repairs() override { return log_->repairs(); }

 private:
  std::unique_ptr<Log> log_;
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
