#include "shard/clock/clock_check.hpp"

#include "shard/recover/round.hpp"

namespace tw::shard {

std::vector<WorkerAddress> clock_witnesses(const ShardSpec& spec, NodeId self) {
  std::vector<WorkerAddress> workers = spec.copies;
  for (const OutboundLinkSpec& link : spec.outbound) workers.push_back(link.copies.front());
  for (const InboundLinkSpec& link : spec.inbound) workers.push_back(link.copies.front());
  std::erase_if(workers, [self](WorkerAddress worker) { return worker.node == self; });
  return workers;
}

bool ClockCheck::passes() {
  if (passed_ || copy_.spec.copies.size() > 1) return true;
  const std::vector<WorkerAddress> witnesses = clock_witnesses(copy_.spec, copy_.self.node);
  if (witnesses.empty()) return passed_ = true;
  const std::optional<history::BatchHeader> last = last_header(copy_.log);
  if (!last) return false;
  const Duration now = copy_.monotonic();
  since_ = since_.value_or(now);
  passed_ = copy_.clock.node().is_trusted(copy_.clock.watch().local() - std::max(last->sealed, Time{}),
                                          now - *since_, now);
  if (passed_) return true;
  for (const WorkerAddress witness : witnesses)
    copy_.network.send(witness, {}, nullptr);  // A bare beacon, if due.
  return false;
}

void ClockCheck::keep_up_with(const order::State& state) {
  // Format 1 may have sealed entries at a time before their tags. A ceiling is only a little ahead of its
  // clock.
  const std::optional<history::BatchHeader> last = last_header(copy_.log);
  Time logged = last ? last->sealed : Time::min();
  if (state.ceiling > Time{}) logged = std::max(logged, state.ceiling - std::chrono::seconds{1});
  for (const order::Member& member : state.members) {
    if (member.type->kind != abi::Kind::ingress && member.floor.microstep > 0)
      logged = std::max(logged, member.floor.time);
  }
  copy_.clock.keep_up_with(logged);
}

}  // namespace tw::shard
