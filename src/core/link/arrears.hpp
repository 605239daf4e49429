#pragma once

#include <boost/dynamic_bitset.hpp>
#include <optional>

#include "history/batch.hpp"
#include "link/messages.hpp"

namespace tw::link {

/// What a sender still owes one receiver from entries that fresher ones have overtaken. It lasts for a
/// session: the lasting record is the receiver's.
class Arrears {
 public:
  Arrears() = default;
  Arrears(const Subscribe& subscribe, std::size_t channels);

  void close_before(Time time) { closed_before_ = std::max(closed_before_, time); }
  [[nodiscard]] Time closed_before() const { return closed_before_; }
  [[nodiscard]] bool covers(std::uint32_t position) const { return any_channel_ && channels_[position]; }
  [[nodiscard]] bool covers_all() const { return channels_.all(); }

  /// Owes the entries up to `through`. The first of them is `first`, and has a message on a covered channel,
  /// so nobody can have been told that it is clear. Returns false if there is no room for another range.
  bool defer(Index first, Index through);
  [[nodiscard]] bool defers(Index index) const { return index <= deferred_through_; }
  /// A message on a covered channel went in its turn, so the last range ends there.
  void end_range() { growing_ = false; }

  [[nodiscard]] bool empty() const { return ranges_.empty(); }
  [[nodiscard]] bool changed() const { return changed_; }
  /// The ranges, if the receiver has not been told of them as they now are.
  std::optional<history::Ranges> take_change();

  /// The next entry to repay from.
  [[nodiscard]] Index next() const { return std::max(repaid_, ranges_.front().after) + 1; }
  history::Writer& portion() { return portion_; }
  /// That entry's messages are in the portion. Returns true if it is time to send it.
  bool repaid(Index index);

 private:
  boost::dynamic_bitset<std::uint8_t> channels_;
  bool any_channel_ = false;
  Time closed_before_ = Time::min();
  history::Ranges ranges_;
  bool changed_ = false;
  bool growing_ = false;
  Index deferred_through_ = 0;
  Index repaid_ = 0;
  history::Writer portion_;
};

}  // namespace tw::link
