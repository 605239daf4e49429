#include "shard/recover/takeover.hpp"

#include "base/code_advice.hpp"

namespace tw::shard {
namespace {

std::string describe_lack(CodeId code) {
  return fmt::format("it lacks the code {}, which the shard's steps need. {}", code_name(code),
                     how_to_supply(code, "this node"));
}

std::vector<TypeCode> modules_of_devices(const ShardSpec& shard, const CodeStore& codes) {
  std::vector<TypeCode> devices;
  std::vector<bool> is_listed(shard.types.size());
  for (const FederateSpec& federate : shard.federates) {
    if (order::has_schedule(shard, federate) || is_listed[federate.type]) continue;
    is_listed[federate.type] = true;
    const std::string& type = shard.types[federate.type].name;
    if (const CodeId module = codes.device(type); module != unknown_code) devices.push_back({type, module});
  }
  return devices;
}

}  // namespace

Takeover::Takeover(const CopyContext& copy, replication::Consensus& consensus, const abi::Catalog& catalog,
                   Upkeep& upkeep)
    : copy_(copy),
      consensus_(consensus),
      upkeep_(upkeep),
      rebuilder_(copy.spec, catalog, copy.options.codes, upkeep.shelf(), copy.log, copy.clock.source(),
                 copy.observer),
      standby_(copy.planned, copy.log, consensus, rebuilder_, copy.monotonic()),
      clock_check_(copy.spec, copy.self.node, copy.log, copy.clock, copy.network) {
  if (copy.options.codes != nullptr) devices_ = modules_of_devices(copy.spec, *copy.options.codes);
}

void Takeover::set_drained(bool drained) {
  drained_ = drained;
  review_reluctance();
}

void Takeover::review_reluctance() {
  const bool is_loading = !consensus_.leading() && rebuilder_.is_loading();
  consensus_.set_reluctant(drained_ || lacking_ || is_loading || upkeep_.mender().is_stuck() ||
                           memory_wait_.is_reluctant() || rebuilder_.has_missed_sinks_modules());
}

bool Takeover::stand_by() {
  if (!copy_.options.may_lead) return false;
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
  review_reluctance();
  bool more = false;
  copy_.long_work.replay([&] { more = rebuilder_.prepare_to_lead(); });
  if (more || rebuilder_.failure()) return {.again = more};
  if (rebuilder_.lacking_code()) {
    review_modules();
    return {};
  }
  if (rebuilder_.next() > copy_.log.last()) memory_wait_.review_takeover();
  review_reluctance();
  if (rebuilder_.has_missed_sinks_modules()) return {};
  std::optional<Rebuilder::Rebuilt> rebuilt = rebuilder_.finish();
  if (!rebuilt) return {};
  return {make_leader(std::move(*rebuilt)), true};
}

std::unique_ptr<Leader> Takeover::make_leader(Rebuilder::Rebuilt rebuilt) {
  clock_check_.keep_up_with(rebuilt.replayer->state());
  auto leader = std::make_unique<Leader>(LeaderContext{copy_, consensus_, upkeep_.room(), upkeep_.trimmer()},
                                         std::move(rebuilt.replayer), rebuilt.round);
  leader_ = leader.get();
  if (std::exchange(dropped_, std::nullopt) == order::StateLog::Obstacle::size)
    leader->save_each_step_for(std::chrono::seconds{10});
  return leader;
}

void Takeover::on_step_down() {
  if (const Leader* leader = std::exchange(leader_, nullptr)) dropped_ = leader->dropped();
  consensus_.set_ready_to_lead(false);
}

void Takeover::review_modules() {
  CodeStore* codes = copy_.options.codes;
  if (codes == nullptr || !copy_.options.may_lead ||
      (copy_.spec.pinned && copy_.self != copy_.spec.copies.front()))
    return;
  rebuilder_.look_for_code();
  std::optional<CodeId> lacking = rebuilder_.awaits_load() ? std::nullopt : rebuilder_.lacking_code();
  for (const CodeId module : leader_ != nullptr ? leader_->needed_modules() : upkeep_.modules()) {
    if (codes->find(module).is_missing() && !lacking) lacking = module;
  }
  if (std::exchange(lacking_, lacking) != lacking && lacking)
    copy_.observer.warn(copy_.spec, describe_lack(*lacking));
  review_reluctance();
}

void Takeover::describe(protocol::ShardStatus& status) const {
  status.code.lacking = lacking_;
  status.code.devices = devices_;
  if (lacking_) {
    status.detail = describe_lack(*lacking_);
  } else if (awaits_clock()) {
    status.detail = "its clock is far ahead of its log, and no peer bears that out";
  }
}

}  // namespace tw::shard
