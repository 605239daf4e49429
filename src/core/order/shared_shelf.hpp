#pragma once

#include <algorithm>

#include "base/shelf.hpp"

namespace tw::order {

/// A shelf as one shard's inputs see it. Each keeps two portions of its backlog in memory, so the more inputs
/// there are, the smaller the portions.
class SharedShelf final : public Shelf {
 public:
  SharedShelf(Shelf& shelf, std::size_t inputs)
      : shelf_(shelf),
        portion_bytes_(
            std::min(shelf.portion_bytes(), std::max(least_portion, all_portions / (inputs + 1)))) {}

  [[nodiscard]] std::size_t portion_bytes() const override { return portion_bytes_; }
  Ticket put(Bytes bytes) override { return shelf_.put(std::move(bytes)); }
  void prefetch(Ticket ticket) override { shelf_.prefetch(ticket); }
  Bytes read(Ticket ticket) override { return shelf_.read(ticket); }
  std::size_t drop(Ticket ticket) override { return shelf_.drop(ticket); }

 private:
  /// With the message that goes past it, this usually fits one page.
  static constexpr std::size_t least_portion = 3'584;
  static constexpr std::size_t all_portions = std::size_t{16} << 20U;

  Shelf& shelf_;
  std::size_t portion_bytes_;
};

}  // namespace tw::order
