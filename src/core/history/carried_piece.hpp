#pragma once

// A change carries the earlier generations' excerpts into the new incident logs. There they pass for excerpts
// of entries before the new log's first, so copies keep, lend and expire them like the rest.

#include "history/excerpt.hpp"

namespace tw::history {

/// Some excerpts of an earlier generation's shard, or a piece of that generation's plan, or neither.
struct CarriedPiece {
  std::uint32_t carried_from = 0;  // No generation from this one on was left behind, wholly or in part.
  std::uint32_t generation = 0;
  std::uint32_t shard = 0;
  std::vector<Excerpt> excerpts;
  std::uint64_t plan_fingerprint = 0;
  std::uint64_t plan_size = 0;  // Of its file.
  std::uint64_t plan_offset = 0;
  Bytes plan;
};

inline BatchHeader header_of(const Excerpt& excerpt) {
  ByteView batch = excerpt.batch;
  return take_header(batch);
}

/// The header of any other excerpt has its own index as `noted`.
inline bool is_carried_piece(const Excerpt& excerpt) { return header_of(excerpt).noted == 0; }

inline Excerpt wrap(const CarriedPiece& piece, Index index, Time sealed) {
  Excerpt excerpt{.index = index, .batch = to_bytes(BatchHeader{sealed})};
  encode(excerpt.batch, piece);
  return excerpt;
}

/// Throws DecodeError.
inline CarriedPiece unwrap(const Excerpt& excerpt) {
  return from_bytes<CarriedPiece>(ByteView{excerpt.batch}.subspan(batch_header_bytes));
}

}  // namespace tw::history
