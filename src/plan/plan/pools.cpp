#include "plan/pools.hpp"

#include <fmt/core.h>

#include "model/complete_readers.hpp"

namespace tw::plan {
namespace {

void check_delays_in_seats(const Federation& federation, Findings& findings) {
  for (const Connection& wire : federation.connections) {
    const FederateDecl& from = federation.federates[wire.from];
    const FederateDecl& to = federation.federates[wire.to];
    if (wire.delay.is_zero() || !from.seat || !to.seat || to.seat->pool.empty() ||
        from.seat->name != to.seat->name)
      continue;
    findings.error("delay in a seat", wire.location, [&] {
      return fmt::format(
          "{} and {} are in one seat, so their connection may have no delay: it would bring a "
          "holder's last messages after its sign-off",
          from.name, to.name);
    });
  }
}

}  // namespace

std::vector<std::vector<FederateId>> members_of_pools(const Federation& federation) {
  std::map<std::string_view, std::size_t> places;
  std::vector<std::vector<FederateId>> pools;
  for (FederateId id = 0; id < federation.federates.size(); ++id) {
    const std::optional<SeatSpec>& seat = federation.federates[id].seat;
    if (!seat || seat->pool.empty()) continue;
    const auto [place, is_new] = places.try_emplace(seat->pool, pools.size());
    (is_new ? pools.emplace_back() : pools[place->second]).push_back(id);
  }
  return pools;
}

void check_pools(const Federation& federation, const Plan& plan, Findings& findings) {
  const std::vector<std::vector<FederateId>> pools = members_of_pools(federation);
  if (pools.empty()) return;
  check_delays_in_seats(federation, findings);
  const std::vector<const FederateSpec*> complete_readers = find_complete_readers(plan);
  for (const std::vector<FederateId>& pool : pools) {
    const FederateDecl& first = federation.federates[pool.front()];
    const SeatSpec& seat = first.seat.value();
    for (const FederateId id : pool) {
      const FederateDecl& member = federation.federates[id];
      if (plan.placements[id].shard != plan.placements[pool.front()].shard) {
        findings.error("pool", member.location, [&] {
          return fmt::format("the pool {} lives in one shard, so {} and {} need the same pin and copies",
                             seat.pool, first.name, member.name);
        });
      }
      if (seat.expire_after == forever || complete_readers[id] == nullptr) continue;
      findings.error("expiry", member.location, [&] {
        return fmt::format(
            "the pool {} may have no expire_after: {} is complete, and must not take the "
            "silence of {} for a sign-off",
            seat.pool, complete_readers[id]->name, member.name);
      });
    }
    const auto declares_progress = [&](FederateId id) {
      return federation.federates[id].ingress.client_tags;
    };
    if (seat.expire_after == forever || std::ranges::any_of(pool, declares_progress)) continue;
    findings.error("expiry", first.location, [&] {
      return fmt::format(
          "the pool {} has an expire_after, so it needs a port with tags = \"client\", whose "
          "progress shows that a holder is there",
          seat.pool);
    });
  }
}

}  // namespace tw::plan
