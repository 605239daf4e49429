#include "change/crossing.hpp"

namespace tw::change {
namespace {

/// Such ports go on tagging messages until their nodes exit, and give only later tags afterwards.
bool hears_only_tags_of_arrival(const Crossing& crossing, FederateId is) {
  return std::ranges::count(crossing.lineage.old_inputs(is), none) == 0 &&
         std::ranges::all_of(crossing.after.sources(is), [&](const audit::Source& source) {
           return crossing.after.type(source.sender).kind == abi::Kind::ingress &&
                  !crossing.after.federate(source.sender).ingress.client_tags;
         });
}

void guard_spare(const Crossing& crossing, FederateId was, const FederateSpec& member) {
  const history::Snapshot& saved = crossing.still.snapshot(crossing.before, was);
  const bool was_idle = crossing.before.federate(was).seat && saved.is_vacant();
  if (member.is_spare() && !was_idle)
    crossing.review.obstacles.push_back(member.name +
                                        " is in use, so a spare in its place needs another name");
  if (was_idle && !member.seat && crossing.still.stop != no_stop_yet &&
      saved.floor > crossing.still.stop.next() && !hears_only_tags_of_arrival(crossing, member.id)) {
    crossing.review.obstacles.push_back(
        member.name +
        " has passed over messages for tags after the stop. Put it in use with `tagwarden apply`");
  }
}

}  // namespace

void guard_seats(const Crossing& crossing) {
  const Atlas& before = crossing.before;
  const Atlas& after = crossing.after;
  std::map<std::string_view, std::size_t> sizes;  // Of the new seats, by name.
  for (FederateId is = 0; is < after.size(); ++is) {
    const FederateSpec& member = after.federate(is);
    if (member.seat) ++sizes[member.seat->name];
    const FederateId was = crossing.lineage.predecessor(is);
    if (was == none) continue;
    guard_spare(crossing, was, member);
    if (before.federate(was).is_in_pool() == member.is_in_pool()) continue;
    crossing.review.obstacles.push_back(fmt::format("{} would {} a pool, so it needs another name",
                                                    member.name, member.is_in_pool() ? "join" : "leave"));
  }

  std::map<std::string_view, std::vector<FederateId>> seats;
  for (FederateId was = 0; was < before.size(); ++was) {
    if (const std::optional<SeatSpec>& seat = before.federate(was).seat; seat && !seat->pool.empty())
      seats[seat->name].push_back(was);
  }
  const auto is_vacant = [&](FederateId was) { return crossing.still.snapshot(before, was).is_vacant(); };
  const auto next_seat = [&](FederateId was) {
    const FederateId is = crossing.successor(was);
    const bool stays = is != none && after.type(is).kind == before.type(was).kind;
    return stays ? after.federate(is).seat.value_or(SeatSpec{}) : SeatSpec{};
  };
  for (const auto& [name, members] : seats) {
    const SeatSpec next = next_seat(members.front());
    const auto goes_along = [&](FederateId was) { return next_seat(was).name == next.name; };
    const bool is_kept = next.pool == before.federate(members.front()).seat.value().pool &&
                         sizes[next.name] == members.size() && std::ranges::all_of(members, goes_along);
    if (is_kept || std::ranges::all_of(members, is_vacant)) continue;
    crossing.review.obstacles.push_back(fmt::format(
        "{} has the seat of {}, which would be removed, or get another pool or other members. First let it "
        "sign off, or force it off",
        crossing.still.snapshot(before, members.front()).tenure.value().holder, name));
  }
}

}  // namespace tw::change
