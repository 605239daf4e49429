#include "shard/recover/takeover.hpp"

#include "base/code_advice.hpp"

namespace tw::shard {
namespace {

std::string describe_lack(CodeId code) {
  return fmt::format("it cannot lead without the code {}, which the shard's steps need. {}", code_name(code),
                     how_to_supply(code, "this node"));
}

}  // namespace

Takeover::Takeover(const CopyContext& copy, replication::Consensus& consensus, const abi::Catalog& catalog,
                   Upkeep& upkeep)
    : copy_(copy),
      consensus_(consensus),
      upkeep_(upkeep),
      roll_(copy.spec, copy.self, copy.options.codes, copy.network),
      rebuilder_(copy.spec, catalog, copy.options.codes, upkeep.shelf(), copy.log, copy.clock.source(),
                 copy.observer),
      standby_(copy.planned, copy.log, consensus, rebuilder_, copy.monotonic()),
      clock_check_(copy.spec, copy.self.node, copy.log, copy.clock, copy.network) {}

void Takeover::on_code_report(WorkerAddress from, CodeReport report) {
  roll_.on_report(from, std::move(report), copy_.monotonic());
  review_reluctance();
}

void Takeover::on_claims(ByteView message) {
  if (is_claiming_) copy_.options.claimant->learn(from_bytes<Claims>(message));
}

void Takeover::set_drained(bool drained) {
  drained_ = drained;
  review_reluctance();
}

void Takeover::review_reluctance() {
  consensus_.set_reluctant(drained_ || lacks_names_ || lacking_code() || rebuilder_.refusal() ||
                           upkeep_.mender().is_stuck() || memory_wait_.is_reluctant());
}

Duration Takeover::pursue_claim() {
  if (!is_claiming_) return forever;
  Claimant& claimant = *copy_.options.claimant;
  is_claiming_ = !claimant.is_settled();
  // The shard with the table cannot wait for itself, so its copies are judged as they take over.
  lacks_names_ = copy_.decides_stops() ? !claimant.objections().empty() : !claimant.may_run(copy_.spec);
  review_reluctance();
  if (!is_claiming_) return forever;
  return send_claim(claimant, copy_.spec.id, copy_.options.stop_plan.decider, copy_.stop_line,
                    copy_.monotonic());
}

bool Takeover::stand_by() {
  bool more = false;
  copy_.long_work.replay([&] { more = standby_.poll(copy_.monotonic(), copy_.is_first_home()); });
  if (!more && rebuilder_.next() > consensus_.committed() && !memory_wait_.is_resting())
    memory_wait_.review_replay();
  if (copy_.log.term_at(copy_.log.last()) == consensus_.term()) memory_wait_.on_served();
  review_reluctance();
  return more;
}

Takeover::Attempt Takeover::attempt() {
  if (dropped_ && order::memory_suspect) return {};  // The next process goes on.
  if (memory_wait_.is_resting()) return {};
  bool more = false;
  copy_.long_work.replay([&] { more = rebuilder_.prepare_to_lead(); });
  if (more || rebuilder_.failure()) return {.again = more};
  if (rebuilder_.lacking_code()) {
    if (!roll_.lacking()) review_code(copy_.monotonic());
    return {};
  }
  if (rebuilder_.next() > copy_.log.last()) memory_wait_.review_takeover();
  review_reluctance();
  std::optional<Rebuilder::Rebuilt> rebuilt = rebuilder_.finish();
  if (!rebuilt) return {};
  std::optional<history::Claim> claim{std::in_place};
  if (is_claiming_ && copy_.decides_stops())
    claim = copy_.options.claimant->judge(rebuilt->replayer->tables().claims);
  return {claim ? make_leader(std::move(*rebuilt), *claim) : nullptr, true};
}

std::unique_ptr<Leader> Takeover::make_leader(Rebuilder::Rebuilt rebuilt, const history::Claim& claim) {
  clock_check_.keep_up_with(rebuilt.replayer->state());
  auto leader =
      std::make_unique<Leader>(LeaderContext{copy_, consensus_, upkeep_.room(), upkeep_.trimmer(), roll_},
                               std::move(rebuilt.replayer), rebuilt.round, claim);
  leader_ = leader.get();
  if (std::exchange(dropped_, std::nullopt) == order::StateLog::Obstacle::size)
    leader->save_each_step_for(std::chrono::seconds{10});
  review_code(copy_.monotonic());
  return leader;
}

void Takeover::on_step_down() {
  if (const Leader* leader = std::exchange(leader_, nullptr)) dropped_ = leader->dropped();
  consensus_.set_ready_to_lead(false);
}

std::optional<CodeId> Takeover::lacking_code() const {
  if (leader_ != nullptr) return leader_->awaited_code();
  return roll_.lacking() ? roll_.lacking() : rebuilder_.lacking_code();
}

void Takeover::review_code(Duration now) {
  const std::optional<CodeId> wanted = rebuilder_.lacking_code();
  rebuilder_.look_for_code();
  if (leader_ != nullptr) {
    roll_.poll(leader_->needed_code(), now, leader_->code_of_backlogs());
  } else {
    roll_.poll(wanted && consensus_.leading() ? std::optional{std::vector{*wanted}} : std::nullopt, now);
  }
  review_reluctance();
  const std::optional<CodeId> lacking = lacking_code();
  if (std::exchange(lack_told_, lacking) != lacking && lacking)
    copy_.observer.warn(copy_.spec, describe_lack(*lacking));
}

void Takeover::describe(protocol::ShardStatus& status) const {
  status.code = {roll_.started_with(), lacking_code()};
  status.code.of_backlogs = roll_.of_backlogs();
  status.code.refusal = rebuilder_.refusal().value_or(roll_.refusal());
  if (lacks_names_) {
    status.role = "recovering";
    status.detail = fmt::format("it cannot lead until shard {} has recorded its code's new enumerators",
                                copy_.options.stop_plan.decider);
  } else if (status.code.lacking) {
    status.detail = describe_lack(*status.code.lacking);
  } else if (awaits_clock()) {
    status.detail = "its clock is far ahead of its log, and no peer bears that out";
  }
  if (!status.code.lacking) status.code.lacking = roll_.unkept();
}

}  // namespace tw::shard
