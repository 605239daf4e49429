#include "simulation/releaser.hpp"

#include "apply/billing.hpp"
#include "apply/mending.hpp"
#include "order/binding.hpp"
#include "simulation/allowances.hpp"
#include "simulation/growth.hpp"
#include "simulation/tampering.hpp"

namespace tw::simulation {
namespace {

using namespace std::chrono_literals;

struct ApplyDied {};

bool is_scheduled(const Plan& plan, FederateId id) {
  return order::has_schedule(plan.shards[plan.placements[id].shard], apply::spec_of(plan, id));
}

CodeId build_module(World& world) { return ++world.devices.last_module; }

/// A node that is away gets nothing, and may have to fetch it.
void ship(World& world, CodeId module) {
  const NodeId missed = world.dice.below(std::size_t{2} * world.nodes());
  for (NodeId node = 0; node < world.nodes(); ++node) {
    const sim::Host& host = world.cluster.host(node);
    if (host.running() && !host.paused() && (node != missed || world.nodes() == 1))
      world.cluster.ship(world.module(module), node);
  }
}

File write_file(World& world, bool may_have_bugs) {
  random_federation::Dice& dice = world.dice;
  const Plan& plan = world.cluster.plan();
  const auto& earlier = world.diary.applies;
  if (!earlier.empty() && dice.one_in(5)) return earlier.at(1 + dice.below(earlier.size())).file;
  File file =
      earlier.empty() || dice.one_in(5) ? File(plan.placements.size()) : earlier.rbegin()->second.file;
  const CodeId module = dice.one_in(4) ? unknown_code : build_module(world);
  const std::uint32_t tariff = module != unknown_code && dice.one_in(3) ? 0 : 1 + earlier.size();
  const bool alters_all = dice.one_in(2);
  for (FederateId id = 0; id < file.size(); ++id) {
    if (!is_scheduled(plan, id) || (!alters_all && dice.one_in(2))) continue;
    if (module != unknown_code) file[id].module = module;
    if (tariff != 0) file[id].tariff = tariff;
  }
  if (module != unknown_code && may_have_bugs && dice.one_in(3))
    world.devices.bugs.emplace(dice.below(file.size()), module);
  return file;
}

/// The operator's host, from which the leaders are asked.
class Desk : public apply::Leaders {
 public:
  explicit Desk(World& world) : world_(world) {}

  Replies ask(const Requests& requests, Duration patience) override {
    sim::Cluster& cluster = world_.cluster;
    const auto replies = std::make_shared<std::map<ShardId, std::optional<protocol::Reply>>>();
    std::vector<shard::ClientId> clients;
    for (const auto& [shard, question] : requests) {
      const std::optional<NodeId> leader = cluster.leader_of(shard);
      if (!leader) continue;
      const auto hear = [replies, id = shard](const auto& reply) { replies->try_emplace(id, reply); };
      cluster.request(clients.emplace_back(cluster.connect(shard, *leader, hear)), question);
    }
    for (const Time limit = world_.now() + patience;
         replies->size() < clients.size() && world_.now() < limit;)
      cluster.run_for(std::min<Duration>(1ms, patience));
    for (const shard::ClientId client : clients) cluster.disconnect(client);
    Replies heard;
    for (const auto& [shard, reply] : *replies) {
      if (reply && !std::holds_alternative<protocol::NotLeader>(*reply)) heard.emplace(shard, *reply);
    }
    return heard;
  }
  void sleep(Duration span) override { world_.cluster.run_for(span); }
  Duration monotonic() override { return world_.now(); }

 protected:
  World& world_;
};

class Applier final : private Desk, private apply::HarmWatch {
 public:
  Applier(World& world, ApplyPlan plan, const std::function<void()>& meanwhile)
      : Desk(world), plan_(plan), meanwhile_(meanwhile), author_(world.diary.applies.size() + 1) {
    if (plan.dies) moments_left_ = 1 + world.dice.below(trial_ > Duration{} ? 14 : 6);
  }

  void run() {
    ReleaseDiary::Apply& entry = world_.diary.applies[author_] = {write_file(world_, plan_.may_have_bugs)};
    for (FederateId id = 0; const Release& release : entry.file)
      world_.say("apply {}: f{} gets the module {}, tariff {}", author_, id++, release.module,
                 release.tariff);
    try {
      entry.outcome = deploy(entry.file);
    } catch (const ApplyDied&) {
      return;
    }
    constexpr std::array kinds{"in force", "decided",   "refused",    "unavailable",
                               "unknown",  "gone back", "not running"};
    const char* kind = kinds.at(static_cast<std::size_t>(entry.outcome->kind));
    world_.count(fmt::format("releases: {}", kind));
    world_.say("apply {} ends as {} from {}. {}", author_, kind,
               to_text(entry.outcome->from.value_or(forever)), entry.outcome->reason);
  }

 private:
  apply::Outcome deploy(const File& file) {
    const Plan& stored = world_.cluster.plan();
    Plan wanted = stored;
    edit_guests(world_, wanted);
    apply::Code code;
    std::vector<TypeCode> first;
    std::set<CodeId> modules;
    for (FederateId id = 0; id < file.size(); ++id) {
      first.push_back({apply::type_of(stored, id).name, sim::first_module});
      if (!is_scheduled(stored, id)) continue;
      const auto [shard, federate] = stored.placements[id];
      wanted.shards[shard].federates[federate].params = to_bytes(file[id].tariff);
      code.modules.push_back({apply::type_of(stored, id).name, file[id].module});
      if (modules.insert(file[id].module).second) code.digests.push_back(sim::digest_for(file[id].module));
    }
    apply::Coordinator coordinator{stored, *this, 500ms};
    const std::optional<apply::InForce> in_force = coordinator.read_in_force(first);
    if (!in_force) return {.kind = apply::Outcome::Kind::unavailable};
    fields_ = claim_fields(world_, file, coordinator);
    for (const CodeId module : modules) ship(world_, module);
    return apply::deploy(stored, {stored, *in_force, wanted, code}, coordinator, *this, author_);
  }

  void pass_moment(std::string_view what) {
    if (moments_left_ == 0) return;
    if (--moments_left_ > 0) return;
    world_.say("apply {} dies {}", author_, what);
    world_.count(fmt::format("releases: killed {}, after {} decisions", what, decisions_));
    throw ApplyDied{};
  }

  void note_offer(const history::Edition& edition, const history::Edition& sent) {
    using Kind = ReleaseDiary::Offer::Kind;
    const Time until = edition.shared.trial_until;
    const Kind kind = until != history::at_once              ? Kind::trial
                      : edition.last_common_tag == proposed_ ? Kind::confirmation
                                                             : Kind::other;
    world_.diary.offers.push_back({kind, author_, proposed_, until, to_bytes(sent)});
    world_.say("apply {} offers version {} from {} until {}", author_, edition.version, to_text(proposed_),
               kind == Kind::trial   ? to_text(until)
               : kind == Kind::other ? "-"
                                     : "for ever");
  }

  Replies ask(const Requests& requests, Duration patience) override {
    if (requests.empty()) return {};
    const protocol::Request& asked = requests.begin()->second;
    const auto* decision = std::get_if<protocol::DecideSettings>(&asked);
    const bool holds = std::holds_alternative<protocol::HoldForSettings>(asked);
    const bool only_waits = std::holds_alternative<protocol::GetSettings>(asked);
    if (meanwhile_ && world_.dice.one_in(only_waits ? 30 : 6)) meanwhile_();
    if (!only_waits)
      pass_moment(decision != nullptr ? "before it decides"
                  : holds             ? "before it holds"
                                      : "before it proposes");

    Requests sent = requests;
    if (world_.tampers) tamper(world_, sent);
    if (decision != nullptr)
      note_offer(decision->edition, std::get<protocol::DecideSettings>(sent.begin()->second).edition);
    if (decision != nullptr && plan_.dies_deciding) moments_left_ = 1;
    const bool dies = (holds || decision != nullptr) && moments_left_ == 1;
    if (dies && holds) std::erase_if(sent, [&](const auto&) { return world_.dice.one_in(3); });
    Replies replies = Desk::ask(sent, dies ? world_.dice.pick({100us, 500us, 3000us}) : patience);
    if (holds || decision != nullptr) pass_moment(holds ? "as it holds" : "as it decides");

    if (meanwhile_) std::erase_if(replies, [&](const auto&) { return world_.dice.one_in(20); });
    for (const auto& [shard, reply] : replies) {
      if (const auto* proposed = std::get_if<protocol::Proposed>(&reply)) proposed_ = proposed->from;
      if (decision == nullptr || !std::holds_alternative<protocol::Decided>(reply)) continue;
      ++decisions_;
      std::ranges::move(std::exchange(fields_, {}), std::back_inserter(world_.claims));
    }
    return replies;
  }

  void sleep(Duration span) override {
    for (const Time end = world_.now() + span; world_.now() < end;) {
      world_.cluster.run_for(std::min<Duration>(end - world_.now(), 100ms));
      if (meanwhile_ && world_.dice.one_in(span < 100ms ? 20 : 5)) meanwhile_();
    }
  }

  std::vector<std::pair<ShardId, history::Quarantine>> quarantines() {
    Requests all;
    for (const ShardSpec& shard : world_.shards()) all[shard.id] = protocol::GetStatus{};
    std::vector<std::pair<ShardId, history::Quarantine>> found;
    for (const auto& [shard, reply] : Desk::ask(all, 30ms)) {
      const auto* status = std::get_if<protocol::ShardStatus>(&reply);
      if (status == nullptr) continue;
      for (const history::Quarantine& each : status->quarantined) found.emplace_back(shard, each);
    }
    return found;
  }

  Duration length(const std::vector<FederateId>& /*witnesses*/) override { return trial_; }
  std::optional<std::string> watch(const std::string& /*what*/, const std::vector<FederateId>& /*witnesses*/,
                                   Time from) override {
    const std::optional<std::string> failure = find_failure({}, from);
    pass_moment("as it watches");
    return !failure && world_.dice.one_in(8) ? "some other harm" : failure;
  }
  std::optional<std::string> find_failure(const std::vector<FederateId>& /*federates*/, Time from) override {
    sleep(trial_);
    for (const auto& [shard, each] : quarantines()) {
      if (each.tag.time >= from) return each.reason;
    }
    return std::nullopt;
  }
  void release_casualties() override {
    for (const auto& [shard, each] : quarantines())
      Desk::ask({{shard, protocol::Release{each.federate}}}, 30ms);
  }

  ApplyPlan plan_;
  const std::function<void()>& meanwhile_;
  std::uint64_t author_;
  Duration trial_ = world_.dice.pick({0ms, 20ms, 100ms});
  std::uint32_t moments_left_ = 0;  // Until it dies, if it does.
  int decisions_ = 0;
  std::vector<TypeFacts> fields_;  // Its first decision claims them.
  Time proposed_{};
};

void mend(World& world, FederateId id, CodeId module, std::optional<CodeId> stuck_in) {
  const auto tariff = world.dice.one_in(4) ? std::optional{100 + world.dice.below(3)} : std::nullopt;
  world.say("mend f{} with the module {}, tariff {}", id, module,
            tariff ? std::to_string(*tariff) : "as it is");
  world.diary.mends.push_back({id, module, tariff});
  ship(world, module);
  protocol::Mend::Cure cure{.module = module, .stuck_in = stuck_in};
  if (tariff) cure.params = to_bytes(*tariff);
  Desk desk{world};
  world.count("releases: federates mended",
              apply::mend(world.cluster.plan(), {{id, cure}}, desk, 100ms).spans.size());
}

}  // namespace

void apply_at_random(World& world, ApplyPlan plan, const std::function<void()>& meanwhile) {
  Applier{world, plan, meanwhile}.run();
}

void mend_at_random(World& world) {
  const std::set<FederateId>& failing = world.devices.failing;
  const FederateId id =
      failing.empty() ? world.dice.below(world.cluster.plan().placements.size()) : *failing.begin();
  if (is_scheduled(world.cluster.plan(), id)) mend(world, id, build_module(world), std::nullopt);
}

void tend_releases(World& world, const ShardSpec& shard, const std::optional<protocol::ShardStatus>& status) {
  for (CodeId module = sim::first_module; module <= world.devices.last_module; ++module) {
    bool is_kept = false;
    for (NodeId node = 0; node < world.nodes(); ++node) {
      sim::Host& host = world.cluster.host(node);
      is_kept |= host.running() && !host.paused() && host.modules.kept.contains(module);
    }
    if (is_kept) continue;
    sim::Modules& modules = world.cluster.host(world.dice.below(world.nodes())).modules;
    if (modules.kept.emplace(module, world.module(module).catalog).second)
      modules.delays.push_back({module, world.now(), world.now()});
  }
  if (!status) return;
  for (const auto& [id, module] : world.devices.bugs) {
    const auto [its_shard, federate] = world.cluster.plan().placements[id];
    const bool is_stuck =
        std::ranges::count(status->quarantined, federate, &history::Quarantine::federate) > 0 ||
        std::ranges::count(status->failing_sinks, federate) > 0;
    if (its_shard != shard.id || !is_stuck) continue;
    const auto [fix, is_new] = world.fixes.try_emplace(module);
    if (is_new) fix->second = build_module(world);
    mend(world, id, fix->second, module);
  }
}

}  // namespace tw::simulation
