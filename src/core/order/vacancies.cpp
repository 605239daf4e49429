#include "order/vacancies.hpp"

namespace tw::order {

Vacancies::Vacancies(State& state) : state_(state) {
  if (!state.pools.has_seats()) return;
  is_vacant_.resize(state.members.size());
  near_readers_.resize(state.members.size());
  for (Channel channel = 0; channel < state.first_import(); ++channel) {
    const ChannelState& own = state.channels[channel];
    const SeatMembers* seat = state.pools.seat_of(own.writer);
    // A loop's bound needs a look at each of its members.
    if (seat == nullptr || own.loop != none) continue;
    const auto is_in_another_seat = [&](const Reader& reader) {
      return state.members[reader.federate].seated && state.pools.seat_of(reader.federate) != seat;
    };
    if (own.exported || std::ranges::any_of(own.readers, is_in_another_seat)) {
      far_channels_.emplace_back(own.writer, channel);
      continue;
    }
    for (const Reader& reader : own.readers) {
      if (state.members[reader.federate].seated) continue;
      state.members[reader.federate].reads_seats = true;
      near_readers_[own.writer].push_back(&reader);
    }
  }
}

Tag Vacancies::first_unread(std::uint32_t member) const {
  Tag first;
  for (const Reader* reader : near_readers_[member])
    first = std::max(first, state_.members[reader->federate].floor);
  return first;
}

void Vacancies::end(std::uint32_t member, Tag first) {
  is_vacant_[member] = false;
  for (const Reader* reader : near_readers_[member]) {
    Input& input = *reader->input;
    input.known = std::max(reader->delay.apply(first), input.timed_out_until);
    if (reader->fan_in != nullptr) reader->fan_in->known.fell(input, input.known);
  }
}

}  // namespace tw::order
