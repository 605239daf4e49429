#pragma once

#include "base/shelf.hpp"

namespace tw::shard {

/// One copy's part of its worker's shelf, which counts toward its quota.
class CountedShelf final : public Shelf {
 public:
  explicit CountedShelf(Shelf& shelf) : shelf_(shelf) {}

  [[nodiscard]] std::uint64_t stored_bytes() const { return stored_bytes_; }

  [[nodiscard]] std::size_t portion_bytes() const override { return shelf_.portion_bytes(); }
  Ticket put(Bytes bytes) override {
    stored_bytes_ += bytes.size();
    return shelf_.put(std::move(bytes));
  }
  void prefetch(Ticket ticket) override { shelf_.prefetch(ticket); }
  Bytes read(Ticket ticket) override { return shelf_.read(ticket); }
  std::size_t drop(Ticket ticket) override {
    const std::size_t bytes = shelf_.drop(ticket);
    stored_bytes_ -= bytes;
    return bytes;
  }
  [[nodiscard]] bool is_behind() const override { return shelf_.is_behind(); }

 private:
  Shelf& shelf_;
  std::uint64_t stored_bytes_ = 0;
};

}  // namespace tw::shard
