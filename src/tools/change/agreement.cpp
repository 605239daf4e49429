#include "change/agreement.hpp"

#include <algorithm>

namespace tw::change {
namespace {

/// What a silent keeper has voted for could not be fetched.
const Standing* heard(const Keeper& keeper) {
  return keeper.standing && !keeper.is_silent ? &*keeper.standing : nullptr;
}

bool has_withdrawn(const Keeper& keeper) { return keeper.standing && keeper.standing->has_withdrawn; }
bool cannot_lead(const Keeper& keeper) { return keeper.is_silent || has_withdrawn(keeper); }

template <class Test>
bool holds_for_a_quorum(std::span<const Keeper> keepers, const Test& test) {
  std::size_t answered = 0;
  std::size_t current = 0;
  for (const Keeper& keeper : keepers) {
    const Standing* const standing = heard(keeper);
    if (standing == nullptr || !test(*standing)) continue;
    ++answered;
    current += standing->is_current ? 1 : 0;
  }
  return is_quorum(answered, current, keepers.size());
}

/// The step that takes over the latest vote, if there is any.
std::optional<Step> accept_latest(std::span<const Keeper> keepers) {
  std::optional<Step> latest;
  for (std::size_t holder = 0; holder < keepers.size(); ++holder) {
    const Standing* const standing = heard(keepers[holder]);
    if (standing != nullptr && standing->vote && (!latest || standing->vote->round > latest->vote.round))
      latest = {Step::Kind::accept, *standing->vote, holder};
  }
  return latest;
}

}  // namespace

bool is_quorum(std::size_t answered, std::size_t current, std::size_t all) {
  return answered == all || answered - (current < answered ? 1 : 0) > all / 2;
}

bool have_most_withdrawn(std::span<const Keeper> keepers) {
  return keepers.size() - std::ranges::count_if(keepers, has_withdrawn) <= keepers.size() / 2;
}

Step next_step(std::span<const Keeper> keepers, std::uint32_t self, std::uint64_t process, bool may_depose) {
  const Standing& own = keepers[self].standing.value();
  if (own.vote && holds_for_a_quorum(keepers, [&](const Standing& each) { return each.vote == own.vote; }))
    return {Step::Kind::decide, *own.vote};

  Round round = own.round;
  for (const Keeper& keeper : keepers) round = std::max(round, keeper.standing.value_or(own).round);
  if (round > own.round) return {Step::Kind::join, {round}};

  const bool has_voted = own.vote && own.vote->round == round;
  std::optional<Step> latest = accept_latest(keepers);
  if (!has_voted && latest && latest->vote.round == round) return *latest;
  if (round.process == process) {
    if (has_voted || !holds_for_a_quorum(keepers, [&](const Standing& each) { return each.round == round; }))
      return {};
    if (!latest) return {Step::Kind::propose, {round}};
    latest->vote.round = round;
    return *latest;
  }

  const bool has_restarted_as_leader = round.count > 0 && round.leader == self;
  const bool needs_leader = round.count == 0 || (may_depose && cannot_lead(keepers[round.leader]));
  const bool is_first_in_line = std::ranges::all_of(keepers.first(self), cannot_lead);
  if (own.has_withdrawn || !(has_restarted_as_leader || (needs_leader && is_first_in_line))) return {};
  return {Step::Kind::join, {{round.count + 1, self, process}}};
}

}  // namespace tw::change
