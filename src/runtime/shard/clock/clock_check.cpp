#include "shard/clock/clock_check.hpp"

#include "history/batch.hpp"

namespace tw::shard {

std::vector<WorkerAddress> clock_witnesses(const ShardSpec& spec, NodeId self) {
  std::vector<WorkerAddress> workers = spec.copies;
  for (const OutboundLinkSpec& link : spec.outbound) workers.push_back(link.copies.front());
  for (const InboundLinkSpec& link : spec.inbound) workers.push_back(link.copies.front());
  std::erase_if(workers, [self](WorkerAddress worker) { return worker.node == self; });
  return workers;
}

std::optional<Time> ClockCheck::last_sealed() {
  if (log_.last() < log_.first()) return Time::min();
  const std::optional<storage::Entry> last = log_.read(log_.last());
  if (!last) return std::nullopt;
  ByteView batch = *last->payload;
  return history::take_header(batch).sealed;
}

bool ClockCheck::passes() {
  if (passed_) return true;
  // It may have no witness of its own, but every node would follow its log.
  if (!clock_.node().has_peers()) return passed_ = true;
  const std::optional<Time> sealed = last_sealed();
  if (!sealed) return false;
  const Duration now = clock_.monotonic();
  since_ = since_.value_or(now);
  const Time local = clock_.watch().local();
  Duration leap = local - std::max(*sealed, std::min(local, Time{}));
  // A clock that is far ahead wins no election. But a vote can come before the voter's clock is measured.
  if (spec_.copies.size() > 1) leap = std::min(leap, Duration{});
  passed_ = clock_.node().is_trusted(leap, now - *since_, now);
  if (passed_) return true;
  for (const WorkerAddress witness : clock_witnesses(spec_, self_))
    network_.send(witness, {}, nullptr);  // A bare beacon, if due.
  return false;
}

void ClockCheck::keep_up_with(const order::State& state) {
  // Format 1 may have sealed entries at a time before their tags. Only steps show that a time was reached:
  // a ceiling or a port's floor is a promise.
  Time logged = last_sealed().value_or(Time::min());
  for (const order::Member& member : state.members) {
    if (member.type->kind != abi::Kind::ingress && member.floor.microstep > 0)
      logged = std::max(logged, member.floor.time);
  }
  clock_.keep_up_with(logged);
}

}  // namespace tw::shard
