#include "shard/names/claimant.hpp"

namespace tw::shard {

std::vector<std::string> Claimant::claim(NameTable planned, Claims code, Claims earlier) {
  const std::lock_guard lock{mutex_};
  planned_ = std::make_unique<NameTable>(std::move(planned));
  code_ = std::move(code);
  earlier_ = std::move(earlier);
  NameTable table = table_with(*committed_);
  objections_ = table.objections(code_);
  uncommitted_ = table.lacking(code_);
  settled_ = !objections_.empty() || (uncommitted_.empty() && table.add_fitting(earlier_).empty());
  return objections_;
}

bool Claimant::may_run(const ShardSpec& shard) const {
  const std::lock_guard lock{mutex_};
  return objections_.empty() && std::ranges::all_of(shard.types, [this](const abi::TypeInfo& type) {
           return facts_of(uncommitted_, type.name).empty();
         });
}

bool Claimant::may_run_all() const {
  const std::lock_guard lock{mutex_};
  return objections_.empty() && uncommitted_.empty();
}

std::vector<std::string> Claimant::objections() const {
  const std::lock_guard lock{mutex_};
  return objections_;
}

std::shared_ptr<const Claims> Claimant::committed() const {
  const std::lock_guard lock{mutex_};
  return committed_;
}

std::optional<ClaimRequest> Claimant::next_request(Duration now) {
  constexpr Duration between_requests = std::chrono::milliseconds{100};
  const std::lock_guard lock{mutex_};
  if (settled_ || now < ask_at_) return std::nullopt;
  ask_at_ = now + between_requests;
  return request_;
}

void Claimant::learn(const Claims& committed) {
  const std::lock_guard lock{mutex_};
  Claims all = *committed_;  // Answers may come in any order.
  for (const TypeFacts& claim : committed) {
    if (std::ranges::count(all, claim) == 0) all.push_back(claim);
  }
  if (all.size() > committed_->size()) committed_ = std::make_shared<Claims>(std::move(all));
  if (settled_) return;
  const std::optional<history::Claim> rest = claim_beside(*committed_);
  if (!rest) return;
  uncommitted_ = table_with(*committed_).lacking(code_);
  settled_ = rest->types.empty();
  if (request_.claim.types.empty() || request_.judged_against < committed.size()) ask_at_ = Duration::min();
  request_ = {committed.size(), *rest};
}

std::optional<history::Claim> Claimant::judge(const Claims& logged) {
  const std::lock_guard lock{mutex_};
  if (!objections_.empty()) return std::nullopt;
  return settled_ ? history::Claim{} : claim_beside(logged);
}

NameTable Claimant::table_with(const Claims& claims) const {
  NameTable table = *planned_;
  table.add(claims);
  return table;
}

std::optional<history::Claim> Claimant::claim_beside(const Claims& claims) {
  NameTable table = table_with(claims);
  history::Claim claim{table.add_fitting(earlier_)};
  objections_ = table.objections(code_);
  if (!objections_.empty()) {
    settled_ = true;
    return std::nullopt;
  }
  std::ranges::move(table.lacking(code_), std::back_inserter(claim.types));
  return claim;
}

}  // namespace tw::shard
