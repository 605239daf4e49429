#include "shard/recover/takeover.hpp"

#include <fmt/core.h>

#include "model/takeover_timing.hpp"
#include "shard/scheduler.hpp"

namespace tw::shard {
namespace {

std::string describe_lack(CodeId code) {
  return fmt::format(
      "it cannot lead without the code {0}, which the shard's last steps need. Copy code/{0} from the data "
      "folder of a node that has it, or start this node with that module",
      code_name(code));
}

}  // namespace

Takeover::Takeover(const CopyContext& copy, replication::Consensus& consensus, const abi::Catalog& catalog,
                   Shelf& shelf)
    : copy_(copy),
      consensus_(consensus),
      code_(copy),
      rebuilder_(copy.spec, catalog, copy.options.codes, shelf, copy.log, copy.options.long_work,
                 copy.observer),
      standby_(copy.spec, copy.log, consensus, rebuilder_, copy.monotonic()),
      clock_check_(copy) {}

void Takeover::on_code_report(WorkerAddress from, CodeReport report) {
  code_.on_report(from, std::move(report), copy_.monotonic());
  review_reluctance();
}

void Takeover::on_leader_heard(Duration now) {
  standby_.on_leader_heard(now);
  if (!first_led_term_) first_led_term_ = consensus_.term();
}

void Takeover::set_drained(bool drained) {
  drained_ = drained;
  review_reluctance();
}

void Takeover::set_damaged(bool damaged) {
  damaged_ = damaged;
  review_reluctance();
}

bool Takeover::stand_by(const Quantum& quantum) {
  if (consensus_.leading()) return false;
  const bool more = standby_.poll(copy_.monotonic(), quantum);
  review_reluctance();
  return more;
}

bool Takeover::replay() {
  return rebuilder_.replay_through(copy_.log.last(), {copy_.clock.source(), Scheduler::quantum});
}

std::optional<Rebuilder::Rebuilt> Takeover::finish() {
  if (rebuilder_.lacking_code(consensus_.may_lack_held())) {
    if (!code_.lacking()) review_code(std::nullopt);
    return std::nullopt;
  }
  std::optional<Rebuilder::Rebuilt> rebuilt = rebuilder_.finish();
  if (!rebuilt) return std::nullopt;
  clock_check_.keep_up_with(rebuilt->replayer->state());
  if (!first_led_term_) first_led_term_ = consensus_.term();
  leads_ = true;
  return rebuilt;
}

void Takeover::step_down(std::optional<Index> reached, Term term) {
  leads_ = false;
  if (reached && takeover_time(copy_.spec) != forever) {
    rebuilder_.take_back(*reached, term);
    standby_.on_leader_suspected(copy_.monotonic());  // The next has yet to name its heir.
  } else {
    rebuilder_.let_go();
  }
  consensus_.set_ready_to_lead(false);
}

bool Takeover::log_predates_start() const { return copy_.log.term_at(copy_.log.last()) < first_led_term_; }

Duration Takeover::wake_at(Duration now) const {
  if (clock_check_.is_waiting()) return now + copy_.spec.heartbeat();
  return leads_ ? forever : standby_.wake_at(now);
}

std::optional<CodeId> Takeover::lacking_code() const {
  if (leads_) return std::nullopt;
  return code_.lacking() ? code_.lacking() : rebuilder_.lacking_code(false);
}

void Takeover::review_code(std::optional<std::vector<CodeId>> running) {
  // An operator may have brought it meanwhile.
  const std::optional<CodeId> wanted = rebuilder_.lacking_code(consensus_.may_lack_held());
  if (wanted && copy_.options.codes->find(*wanted) != nullptr) rebuilder_.abandon();
  if (!running && wanted && consensus_.leading()) running = std::vector{*wanted};
  code_.poll(std::move(running), copy_.monotonic());
  review_reluctance();
  const std::optional<CodeId> lacking = lacking_code();
  if (std::exchange(lack_told_, lacking) != lacking && lacking) copy_.warn(describe_lack(*lacking));
}

void Takeover::describe(protocol::ShardStatus& status) const {
  if (clock_check_.is_waiting())
    status.detail = "its clock is far ahead of its log, and no peer bears that out";
  status.code = {code_.own(), lacking_code()};
  if (status.code.lacking) status.detail = describe_lack(*status.code.lacking);
}

}  // namespace tw::shard
