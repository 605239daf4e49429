#include "audit/carried_records.hpp"

namespace tw::audit {

void CarriedGeneration::add(ShardId shard, history::Excerpt excerpt) {
  history::Excerpt& known = shards[shard][excerpt.index];
  if (!known.before) known = std::move(excerpt);
}

void CarriedRecords::add(const history::Excerpt& wrapped) {
  history::CarriedPiece piece = history::unwrap(wrapped);
  carried_from_ = std::max(carried_from_.value_or(0), piece.carried_from);
  Pieces& pieces = generations_[piece.generation];
  for (history::Excerpt& excerpt : piece.excerpts) pieces.carried.add(piece.shard, std::move(excerpt));
  if (piece.plan.empty()) return;
  pieces.carried.plan_fingerprint = piece.plan_fingerprint;
  pieces.plan_size = piece.plan_size;
  Bytes& known = pieces.plan[piece.plan_offset];
  if (known.size() < piece.plan.size()) known = std::move(piece.plan);
}

std::map<std::uint32_t, CarriedGeneration> CarriedRecords::take() {
  std::map<std::uint32_t, CarriedGeneration> whole;
  for (auto& [generation, pieces] : std::exchange(generations_, {})) {
    Bytes& plan = pieces.carried.plan;
    for (const auto& [offset, piece] : pieces.plan) {
      if (offset <= plan.size() && plan.size() < offset + piece.size())
        append(plan, ByteView{piece}.subspan(plan.size() - offset));
    }
    if (!plan.empty() && plan.size() == pieces.plan_size) whole[generation] = std::move(pieces.carried);
  }
  return whole;
}

}  // namespace tw::audit
