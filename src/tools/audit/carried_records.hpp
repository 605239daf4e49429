#pragma once

#include <map>

#include "history/carried_piece.hpp"
#include "model/plan.hpp"

namespace tw::audit {

/// What is left of one earlier generation's records, without its folders.
struct CarriedGeneration {
  std::uint64_t plan_fingerprint = 0;
  Bytes plan;  // Its file.
  std::map<ShardId, std::map<Index, history::Excerpt>> shards;

  void add(ShardId shard, history::Excerpt excerpt);
};

/// Puts earlier generations together again, from the carried pieces of any shards and copies.
class CarriedRecords {
 public:
  /// Throws DecodeError.
  void add(const history::Excerpt& wrapped);

  /// The highest that any carried piece gives. Nothing if there was none.
  [[nodiscard]] std::optional<std::uint32_t> carried_from() const { return carried_from_; }
  /// By generation, those whose plan is whole. A plan expires after its records.
  std::map<std::uint32_t, CarriedGeneration> take();

 private:
  struct Pieces {
    CarriedGeneration carried;
    std::uint64_t plan_size = 0;
    std::map<std::uint64_t, Bytes> plan;  // By offset.
  };

  std::optional<std::uint32_t> carried_from_;
  std::map<std::uint32_t, Pieces> generations_;
};

}  // namespace tw::audit
