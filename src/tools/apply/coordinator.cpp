#include "apply/coordinator.hpp"

#include <fmt/format.h>

#include "model/stop_plan.hpp"

namespace tw::apply {
namespace {

using namespace std::chrono_literals;
using Kind = Outcome::Kind;

/// A void proposal lapses half a lead before its tag, so that no federate waits for it. A far or busy cluster
/// gets a longer lead at each try.
constexpr std::array<Duration, 4> leads{lead_time, 2 * lead_time, 4 * lead_time, 8 * lead_time};

}  // namespace

Coordinator::Coordinator(const Plan& plan, Leaders& leaders, Duration patience)
    : plan_(plan), decider_(decider_among(plan.shards)), leaders_(leaders), patience_(patience) {}

std::optional<protocol::Reply> Coordinator::ask_decider(const protocol::Request& request) {
  Leaders::Replies replies = leaders_.insist({{decider_, request}}, patience_);
  return replies.empty() ? std::nullopt : std::optional{std::move(replies.begin()->second)};
}

std::optional<history::Edition> Coordinator::read_edition() {
  std::optional<protocol::Reply> reply = ask_decider(protocol::GetSettings{.with_edition = true});
  auto* told = reply ? std::get_if<protocol::SettingsInForce>(&*reply) : nullptr;
  if (told == nullptr) return std::nullopt;
  claims_ = std::move(told->claims);
  return std::move(told->edition);
}

std::optional<InForce> Coordinator::read_in_force(const std::vector<TypeCode>& first) {
  constexpr Duration for_a_failover = 2s;
  std::optional<history::Edition> edition = read_edition();
  if (!edition) return std::nullopt;
  Leaders::Requests all;
  for (const ShardSpec& shard : plan_.shards) all[shard.id] = protocol::GetSettings{.with_bindings = true};
  ToldBindings told;
  for (auto& [shard, reply] : leaders_.insist(std::move(all), std::min(patience_, for_a_failover))) {
    if (auto* answer = std::get_if<protocol::SettingsInForce>(&reply)) told[shard] = std::move(*answer);
  }
  return in_force_of(plan_, std::move(*edition), first, told);
}

Duration Coordinator::time_until(Time tag) {
  return std::max(tag_zero_at_ + tag - leaders_.monotonic(), Duration{});
}

std::vector<ShardId> Coordinator::await(const std::vector<ShardId>& shards, std::uint64_t version,
                                        Duration patience, bool with_spares) {
  Leaders::Requests requests;
  for (const ShardId shard : shards) requests[shard] = protocol::GetSettings{version};
  const Leaders::Replies done =
      leaders_.insist(std::move(requests), patience, [&](const protocol::Reply& reply) {
        const auto* told = std::get_if<protocol::SettingsInForce>(&reply);
        return told != nullptr && told->version >= version && (!with_spares || told->spares_have_begun);
      });
  std::vector<ShardId> behind = shards;
  std::erase_if(behind, [&](ShardId shard) { return done.contains(shard); });
  return behind;
}

std::optional<std::string> Coordinator::hold(const Draft& draft, const protocol::Proposed& proposed,
                                             Duration patience) {
  Leaders::Requests requests;
  for (const auto& [shard, federates] : draft.holders())
    requests[shard] =
        protocol::HoldForSettings{draft.based_on(), {proposed.proposal, proposed.from, federates}};
  std::string refusal = "it did not answer in time";
  const Leaders::Replies held = leaders_.insist(requests, patience, [&](const protocol::Reply& reply) {
    if (const auto* refused = std::get_if<protocol::Refused>(&reply)) refusal = refused->reason;
    return std::holds_alternative<protocol::SettingsInForce>(reply);
  });
  for (const auto& [shard, request] : requests) {
    if (!held.contains(shard))
      return fmt::format("shard {} did not agree to a common tag: {}", shard, refusal);
  }
  return std::nullopt;
}

Outcome Coordinator::decide(const Draft& draft, std::uint64_t author) {
  const std::string silent =
      fmt::format("shard {}, which decides settings, has no leader within reach", decider_);
  Outcome decided{.version = draft.based_on() + 1};
  Outcome failed{.kind = Kind::unavailable, .version = draft.based_on()};
  for (const Duration lead : leads) {
    const auto proposal = ask_decider(protocol::ProposeSettings{author, draft.based_on(), lead});
    if (!proposal) return {failed.kind, silent, failed.version};
    if (std::holds_alternative<protocol::Decided>(*proposal)) return decided;
    if (const auto* refused = std::get_if<protocol::Refused>(&*proposal))
      return {failed.kind == Kind::unknown ? Kind::unknown : Kind::refused, refused->reason, failed.version};
    // The decider has ended every earlier proposal by now, and decided none of them.
    failed.kind = Kind::unavailable;
    const auto& proposed = std::get<protocol::Proposed>(*proposal);
    const Duration proposed_at = leaders_.monotonic();
    if (std::optional<std::string> reason = hold(draft, proposed, lead / 2)) {
      failed.reason = std::move(*reason);
      continue;
    }
    tag_zero_at_ = proposed_at - proposed.now + plan_.cluster.max_skew;
    if (draft.needs_tag()) decided.from = proposed.from;
    offered_ = draft.edition(author, proposed.from);
    const auto decision =
        ask_decider(protocol::DecideSettings{proposed.proposal, offered_, claim_, claims_.size()});
    if (decision && std::holds_alternative<protocol::Decided>(*decision)) return decided;
    failed.kind = Kind::unknown;
    failed.reason = decision ? std::get<protocol::Refused>(*decision).reason : silent;
  }
  return failed;
}

std::optional<Outcome> Coordinator::find_absent_holder(const Draft& draft) {
  std::vector<ShardId> holders;
  for (const auto& [shard, federates] : draft.holders()) holders.push_back(shard);
  const std::vector<ShardId> away = await(holders, draft.based_on(), patience_);
  if (away.empty()) return std::nullopt;
  return Outcome{
      Kind::unavailable,
      fmt::format("shard {} must agree to a common tag, and has no leader within reach of this host and "
                  "of shard {}",
                  away.front(), decider_),
      draft.based_on()};
}

Outcome Coordinator::apply(const Draft& draft, std::uint64_t author) {
  Outcome outcome{.version = draft.based_on()};
  if (draft.changes_anything()) {
    if (std::optional<Outcome> refusal = find_absent_holder(draft)) return *refusal;
    outcome = decide(draft, author);
    if (outcome.kind != Kind::in_force) return outcome;
    claim_ = {};
  }
  // A shard with no settings of its own is told too, so that all show the same version.
  Leaders::Requests all;
  for (const ShardSpec& shard : plan_.shards) all[shard.id] = protocol::GetSettings{outcome.version};
  leaders_.ask(all, first_patience);
  // A trial's time runs whether or not every shard has heard of it.
  outcome.behind =
      await(draft.shards(), outcome.version, draft.is_trial() ? time_until(*outcome.from) : patience_);
  if (outcome.from) leaders_.sleep(time_until(*outcome.from));
  if (!outcome.behind.empty()) outcome.kind = Kind::decided;
  return outcome;
}

}  // namespace tw::apply
