#pragma once

#include <map>

#include "base/shelf.hpp"

namespace tw::storage {

/// A shelf in memory, with portions so small that short runs use it. One thread only.
class SimShelf final : public Shelf {
 public:
  [[nodiscard]] std::size_t portion_bytes() const override { return 256; }
  Ticket put(Bytes bytes) override { return portions_.emplace(next_++, std::move(bytes)).first->first; }
  void prefetch(Ticket /*ticket*/) override {}
  Bytes read(Ticket ticket) override { return portions_.at(ticket); }
  std::size_t drop(Ticket ticket) override { return portions_.extract(ticket).mapped().size(); }
  [[nodiscard]] bool is_behind() const override { return stalled && !portions_.empty(); }

  [[nodiscard]] std::size_t portions() const { return portions_.size(); }
  [[nodiscard]] std::size_t portions_ever_put() const { return next_; }

  bool stalled = false;  // Nothing that is put gets out of memory.

 private:
  std::map<Ticket, Bytes> portions_;
  Ticket next_ = 0;
};

}  // namespace tw::storage
