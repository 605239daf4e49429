#include "apply/mending.hpp"

#include <thread>

#include "apply/in_force.hpp"

namespace tw::apply {
namespace {

std::optional<Stuck> trouble_of(FederateId id, std::uint32_t federate, const protocol::ShardStatus& status) {
  for (const history::Quarantine& each : status.quarantined) {
    if (each.federate == federate) return Stuck{id, each.tag, each.reason};
  }
  for (const protocol::CodeStatus::Waiting& each : status.code.waiting) {
    if (each.federate == federate)
      return Stuck{id, std::nullopt, "it lacks the module " + code_name(each.module)};
  }
  if (std::ranges::binary_search(status.failing_sinks, federate))
    return Stuck{id, std::nullopt, "it keeps failing; its node's log has the error"};
  return std::nullopt;
}

std::optional<protocol::FederateStatus> ask_about(const Plan& plan, client::Operator& federation,
                                                  FederateId id, Duration patience) {
  const auto [shard, federate] = plan.placements[id];
  std::optional<protocol::Reply> reply = federation.ask_leader(shard, protocol::Explain{federate}, patience);
  auto* told = reply ? std::get_if<protocol::Explanation>(&*reply) : nullptr;
  return told == nullptr ? std::nullopt : std::optional{std::move(told->federate)};
}

void add_module(Stuck& stuck, const protocol::FederateStatus& told) {
  const Time tag = told.quarantine ? std::max(told.quarantine->tag, told.floor).time : told.failing_since;
  stuck.module = told.lacking.value_or(told.schedule.at(tag).module);
}

}  // namespace

std::vector<Stuck> find_stuck(const Plan& plan, client::Operator& federation, const client::Survey& survey,
                              const std::vector<FederateId>& named, Duration patience) {
  std::vector<Stuck> stuck;
  for (const FederateId id : named) {
    const auto [shard, federate] = plan.placements[id];
    const client::CopyState* leader = survey.shards[shard].leader();
    if (leader == nullptr) {
      throw Unavailable(
          fmt::format("{} is in shard {}, which has no leader within reach", spec_of(plan, id).name, shard));
    }
    std::optional<Stuck> trouble = trouble_of(id, federate, *leader->status);
    if (!trouble) continue;
    const std::optional<protocol::FederateStatus> told = ask_about(plan, federation, id, patience);
    if (!told) throw Unavailable(fmt::format("the leader of shard {} has fallen silent", shard));
    add_module(stuck.emplace_back(std::move(*trouble)), *told);
  }
  return stuck;
}

Mends mend(const Plan& plan, const Cures& cures, Leaders& leaders, Duration patience) {
  Leaders::Requests requests;
  for (const auto& [id, cure] : cures) {
    const auto [shard, federate] = plan.placements[id];
    auto& request = std::get<protocol::Mend>(requests.try_emplace(shard, protocol::Mend{}).first->second);
    request.cures.emplace_back(cure).federate = federate;
  }
  std::string refusal = "it did not answer in time";
  const Leaders::Replies replies = leaders.insist(requests, patience, [&](const protocol::Reply& reply) {
    const auto* refused = std::get_if<protocol::Refused>(&reply);
    if (refused != nullptr) refusal = refused->reason;
    return refused == nullptr || !refused->temporary;
  });
  Mends mends;
  for (const auto& [shard, request] : requests) {
    const auto* done = replies.contains(shard) ? std::get_if<protocol::Mended>(&replies.at(shard)) : nullptr;
    if (done == nullptr) {
      mends.unconfirmed.push_back(fmt::format("shard {} did not confirm the mend: {}", shard, refusal));
      continue;
    }
    for (const protocol::Mended::Replaced& span : done->spans)
      mends.spans[plan.shards[shard].federates.at(span.rebind.federate).id].push_back(span);
  }
  return mends;
}

std::vector<Stuck> await_recovery(const Plan& plan, client::Operator& federation, std::vector<Stuck> released,
                                  Duration patience) {
  std::vector<Stuck> failed;
  for (auto moved_at = std::chrono::steady_clock::now();
       !released.empty() && std::chrono::steady_clock::now() - moved_at < patience;) {
    std::this_thread::sleep_for(std::chrono::milliseconds{200});
    const client::Survey survey = federation.survey();
    const auto is_judged = [&](const Stuck& was) {
      const auto [shard, federate] = plan.placements[was.id];
      const client::CopyState* leader = survey.shards[shard].leader();
      if (leader == nullptr) return false;
      std::optional<Stuck> now = trouble_of(was.id, federate, *leader->status);
      // A sink counts as failing until its next try, and a wait until the module has loaded.
      if (now ? !now->failed_at : !was.failed_at) return !now;
      const std::optional<protocol::FederateStatus> told = ask_about(plan, federation, was.id, patience);
      if (!told) return false;
      if (!now) return !told->quarantine && told->event > *was.failed_at;
      add_module(failed.emplace_back(std::move(*now)), *told);
      return true;
    };
    if (std::erase_if(released, is_judged) > 0) moved_at = std::chrono::steady_clock::now();
  }
  for (Stuck& was : released) {
    if (std::exchange(was.failed_at, std::nullopt))
      was.reason = "it was not seen to get past the tag at which it failed";
    failed.push_back(std::move(was));
  }
  return failed;
}

}  // namespace tw::apply
