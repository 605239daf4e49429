#include "replication/boot_mark.hpp"

#include <atomic>

#include "storage/sealed.hpp"
#include "tagwarden/codec.hpp"

namespace tw::replication {
namespace {

/// Never zero.
std::uint64_t digest_of_ballot(storage::Ballot ballot) {
  ballot.is_torn = false;  // The log sets that as it opens.
  return storage::checksum(to_bytes(ballot), 0) | 1U;
}

}  // namespace

Marker::Marker(BootMark* mark, const storage::Log& log) : mark_(mark), log_(log) {
  if (!holds()) return;
  found_it_short_ = log.ballot().wrote_as == mark->writer && end_of(log) < mark->synced;
  if (log.birthmark() != mark->birthmark || end_of(log) < mark->synced ||
      std::ranges::count(mark->ballots, digest_of_ballot(log.ballot())) == 0) {
    erase();
  } else {
    begin();
  }
}

void Marker::begin() {
  if (mark_ == nullptr) return;
  write({.birthmark = log_.birthmark(),
         .writer = log_.ballot().wrote_as,
         .synced = synced(),
         .ballots = {digest_of_ballot(log_.ballot())}});
}

void Marker::erase() {
  if (mark_ != nullptr) mark_->is_whole = 0;
  std::atomic_signal_fence(std::memory_order_seq_cst);
}

void Marker::on_saving(const storage::Ballot& ballot) {
  if (!holds()) return;
  BootMark next = *mark_;
  std::shift_right(next.ballots.begin(), next.ballots.end(), 1);
  next.ballots.front() = digest_of_ballot(ballot);
  write(next);
}

// Until a cut is durable, the mark keeps what was promised before it.
void Marker::update() {
  if (!holds()) return;
  const bool is_settled = log_.settled();
  const Position position = is_settled ? synced() : std::max(synced(), mark_->synced);
  if (position == mark_->synced && (!is_settled || mark_->ballots[1] == 0)) return;
  BootMark next = *mark_;
  next.synced = position;
  if (is_settled) next.ballots = {next.ballots.front()};
  write(next);
}

Position Marker::synced() const {
  return log_.synced() + 1 < log_.first() ? Position{} : position_at(log_, log_.synced());
}

void Marker::write(const BootMark& next) {
  erase();
  mark_->birthmark = next.birthmark;
  mark_->writer = next.writer;
  mark_->synced = next.synced;
  mark_->ballots = next.ballots;
  std::atomic_signal_fence(std::memory_order_seq_cst);
  mark_->is_whole = 1;
}

}  // namespace tw::replication
