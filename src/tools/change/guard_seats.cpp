#include "change/crossing.hpp"

namespace tw::change {

void guard_seats(const Crossing& crossing) {
  const Atlas& before = crossing.before;
  const Atlas& after = crossing.after;
  std::map<std::string_view, std::size_t> sizes;  // Of the new seats, by name.
  for (FederateId is = 0; is < after.size(); ++is) {
    const FederateSpec& member = after.federate(is);
    if (member.seat) ++sizes[member.seat->name];
    const FederateId was = crossing.lineage.predecessor(is);
    if (was == none || before.federate(was).seat.has_value() == member.seat.has_value()) continue;
    crossing.review.obstacles.push_back(fmt::format("{} would {} a pool, so it needs another name",
                                                    member.name, member.seat ? "join" : "leave"));
  }

  std::map<std::string_view, std::vector<FederateId>> seats;
  for (FederateId was = 0; was < before.size(); ++was) {
    if (const std::optional<SeatSpec>& seat = before.federate(was).seat) seats[seat->name].push_back(was);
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
