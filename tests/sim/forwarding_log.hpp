#pragma once

#include <memory>

#include "storage/log.hpp"

namespace tw::sim {

/// Passes every call on, for a subclass to add to some.
class ForwardingLog : public storage::Log {
 public:
  explicit ForwardingLog(std::unique_ptr<Log> log) : log_(std::move(log)) {}

  void poll() override { log_->poll(); }
  std::optional<storage::Entry> read(Index index) override { return log_->read(index); }
  void append(storage::Entry entry) override { log_->append(std::move(entry)); }
  void truncate_after(Index index) override { log_->truncate_after(index); }
  void restart_after(Index index, Term term) override { log_->restart_after(index, term); }
  void keep_cached_from(Index index) override { log_->keep_cached_from(index); }
  void gather_writes(bool gather) override { log_->gather_writes(gather); }
  void trim_before(Index index) override { log_->trim_before(index); }
  void thin_before(Index index, storage::Thinner thinner) override { log_->thin_before(index, thinner); }
  void save_ballot(const storage::Ballot& ballot) override { log_->save_ballot(ballot); }
  [[nodiscard]] Index first() const override { return log_->first(); }
  [[nodiscard]] Index last() const override { return log_->last(); }
  [[nodiscard]] Index synced() const override { return log_->synced(); }
  [[nodiscard]] Term term_at(Index index) const override { return log_->term_at(index); }
  [[nodiscard]] Index needed_from() const override { return log_->needed_from(); }
  [[nodiscard]] const storage::Ballot& ballot() const override { return log_->ballot(); }
  [[nodiscard]] bool settled() const override { return log_->settled(); }
  [[nodiscard]] std::uint64_t stored_bytes() const override { return log_->stored_bytes(); }
  [[nodiscard]] std::uint64_t free_bytes() const override { return log_->free_bytes(); }
  [[nodiscard]] bool disk_full() const override { return log_->disk_full(); }
  [[nodiscard]] const std::optional<std::string>& failure() const override { return log_->failure(); }
  [[nodiscard]] bool damaged() const override { return log_->damaged(); }
  storage::Repairs* repairs() override { return log_->repairs(); }

 private:
  std::unique_ptr<Log> log_;
};

}  // namespace tw::sim
