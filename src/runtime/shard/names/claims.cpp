#include "shard/names/claims.hpp"

#include "shard/worker/envelope.hpp"

namespace tw::shard {

Duration send_claim(Claimant& claimant, ShardId from, ShardId keeper, StopLine& line, Duration now) {
  if (const std::optional<ClaimRequest> request = claimant.next_request(now))
    line.tell_holders(to_shard(Envelope::Kind::claim, keeper, from, *request), now);
  return std::chrono::milliseconds{10};  // Another thread may get the answer.
}

void log_claim(const history::Claim& claim, Tables& tables, CommitGate& gate, Claimant* claimant) {
  if (!claim.types.empty()) gate.batch().note(claim);
  tables.apply(claim);
  if (claimant != nullptr) gate.after_commit([claimant, all = tables.claims] { claimant->learn(all); });
}

void answer_claim(const CopyContext& copy, Tables& tables, CommitGate& gate, WorkerAddress from,
                  ShardId its_shard, const ClaimRequest& request) {
  if (request.judged_against == tables.claims.size() && !request.claim.types.empty())
    log_claim(request.claim, tables, gate, copy.options.claimant);
  Bytes frame = to_shard(Envelope::Kind::claims, its_shard, copy.spec.id, tables.claims);
  gate.after_commit([&line = copy.stop_line, from, frame = std::move(frame)] { line.tell(from, frame); });
}

}  // namespace tw::shard
