#pragma once

#include <algorithm>
#include <utility>

#include "sim/costs.hpp"
#include "sim/forwarding_log.hpp"

namespace tw::sim {

/// Charges for what is appended and read, and makes an entry wait for a sync that began after it.
/// A simulated sync runs at the moment when it ends, so it also writes entries that a real one would miss.
class ChargedLog final : public ForwardingLog {
 public:
  ChargedLog(std::unique_ptr<Log> log, Meter& meter) : ForwardingLog(std::move(log)), meter_(meter) {}

  /// Returns the bytes that it has to write.
  std::size_t begin_sync() {
    in_sync_ = last();
    return std::exchange(unwritten_, 0);
  }
  /// Returns whether entries came in the meantime.
  bool end_sync() {
    ended_ = in_sync_;
    return ended_ < last();
  }

  void poll() override {
    ForwardingLog::poll();
    known_ = ended_;
  }
  [[nodiscard]] Index synced() const override {
    return std::min(ForwardingLog::synced(), std::max(known_, first() - 1));
  }
  std::optional<storage::Entry> read(Index index) override {
    std::optional<storage::Entry> entry = ForwardingLog::read(index);
    if (entry) meter_.charge(meter_.costs.copied.of(entry->payload->size()));
    return entry;
  }
  void append(storage::Entry entry) override {
    unwritten_ += entry.payload->size();
    meter_.charge(meter_.costs.entry + meter_.costs.copied.of(entry.payload->size()));
    ForwardingLog::append(std::move(entry));
  }
  void truncate_after(Index index) override {
    forget_after(index);
    ForwardingLog::truncate_after(index);
  }
  void restart_after(Index index, Term term) override {
    forget_after(index);
    ForwardingLog::restart_after(index, term);
  }

 private:
  void forget_after(Index index) {
    for (Index* mark : {&in_sync_, &ended_, &known_}) *mark = std::min(*mark, index);
  }

  Meter& meter_;
  std::size_t unwritten_ = 0;
  // The last entry of the latest sync that has begun, that has ended, and that a poll has seen end.
  Index in_sync_ = last();
  Index ended_ = in_sync_;
  Index known_ = in_sync_;
};

}  // namespace tw::sim
