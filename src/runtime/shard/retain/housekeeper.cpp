#include "shard/retain/housekeeper.hpp"

#include "base/overloaded.hpp"
#include "replication/disk_state.hpp"
#include "shard/scheduler.hpp"
#include "shard/serve/reading.hpp"

namespace tw::shard {

Housekeeper::Housekeeper(const CopyContext& copy, const replication::Consensus& consensus,
                         Rebuilder& rebuilder)
    : copy_(copy),
      consensus_(consensus),
      rebuilder_(rebuilder),
      trimmer_(copy.spec, copy.log, copy.options.bookmarks),
      repairer_(copy),
      incidents_(copy) {}

void Housekeeper::on_fetch(WorkerAddress from, const Fetch& question) {
  using Answer = std::optional<Fetched>;
  const Quantum quantum{copy_.clock.source(), Scheduler::quantum};
  const Overloaded read{[&](const ForMessages&) -> Answer {
                          return lend_messages(question, copy_.spec, copy_.log, consensus_.committed(),
                                               quantum);
                        },
                        [&](const ForExcerpts&) -> Answer { return incidents_.lend(question, quantum); },
                        [&](const ForRepair&) -> Answer {
                          // One that has restarted may be waiting for the very entries that the other cannot
                          // read.
                          const auto disk = replication::disk_state_at_start(copy_.options.origin, copy_.log);
                          return repairer_.give(question, disk != replication::DiskState::blank, quantum);
                        }};
  if (const Answer answer = std::visit(read, question.use))
    copy_.send(from, Envelope::Kind::fetched, *answer);
}

void Housekeeper::on_fetched(WorkerAddress from, Fetched answer) {
  if (std::holds_alternative<ForExcerpts>(answer.question.use)) return incidents_.on_fetched(from, answer);
  repairer_.on_fetched(from, std::move(answer));
}

void Housekeeper::inspect(Duration now) {
  due_at_ = now + inspection_period;
  // A later entry can still be lost, and the one before it may need an older round.
  trim_as_of_ = std::min(consensus_.committed(), copy_.log.synced());
  if (!std::exchange(disk_full_, copy_.log.disk_full()) && disk_full_)
    copy_.warn("its disk is full, so this copy saves nothing more until there is room");
  if (!std::exchange(at_quota_, trimmer_.at_quota()) && at_quota_)
    copy_.warn(trimmer_.describe_quota() + ", so new ingress is refused; nothing saved is dropped");
  repairer_.scrub();
  incidents_.scrub();
}

Duration Housekeeper::poll(Duration now) {
  trim();
  return std::min(due_at_, repairer_.poll(now, needed_from_));
}

void Housekeeper::trim() {
  const Round* round = trim_as_of_ ? rounds_.as_of(copy_.log, *trim_as_of_) : nullptr;
  if (round == nullptr) return;
  trim_as_of_.reset();
  // Starting again from newer snapshots is quicker than replaying up to them.
  if (const std::optional<Index> next = rebuilder_.next(); next && *next < round->replay_from())
    rebuilder_.abandon();
  needed_from_ = std::min(round->needed_from(), incidents_.needed_from());
  trimmer_.trim(*round, incidents_.needed_from(), copy_.clock.local());
}

bool Housekeeper::keep_incidents(const Quantum& quantum) {
  return incidents_.poll(std::max(consensus_.committed(), last_round_), quantum);
}

// The other copies may have skipped those entries too, and be waiting to borrow their records.
bool Housekeeper::has_kept_incidents() {
  const std::optional<history::BatchHeader> last = last_header(copy_.log);
  if (!last) return false;
  last_round_ = std::min(last->round, copy_.log.last());
  return last_round_ < copy_.log.first() || incidents_.needed_from() > last_round_;
}

void Housekeeper::describe(protocol::ShardStatus& status) const {
  status.stored_bytes = copy_.log.stored_bytes();
  status.quota_bytes = trimmer_.quota();
  status.disk_full = copy_.log.disk_full();
  status.damage = repairer_.describe_damage();
}

}  // namespace tw::shard
