#include "order/seating.hpp"

#include "order/leaving.hpp"
#include "order/tenure.hpp"

namespace tw::order {
namespace {

/// Past the holder's earlier tenures, whose last messages may have been tagged ahead of the clock.
Tag first_tag_for(const State& state, std::span<const SeatMembers> pool, std::string_view holder) {
  Tag first;
  for (const SeatMembers& seat : pool) {
    const history::Tenure& tenure = state.tenures.at(seat.ports.front());
    if (tenure.holder == holder) first = std::max(first, tenure.last.next());
    for (const history::PastHolder& past : tenure.past_holders) {
      if (past.holder == holder) first = std::max(first, past.until);
    }
  }
  return without_microstep(first);
}

bool is_at_rest(const State& state, const SeatMembers& seat) {
  const auto is_ready = [&](std::uint32_t member) {
    return state.members[member].vacant && !state.members[member].quarantined;
  };
  return is_ready(seat.ports.front()) && std::ranges::all_of(seat.federates, is_ready);
}

bool holds_corrections(const State& state, const SeatMembers& seat) {
  return std::ranges::any_of(seat.federates,
                             [&](std::uint32_t each) { return awaits_epilogue(state, each); });
}

}  // namespace

const SeatMembers* seat_held_by(const State& state, std::span<const SeatMembers> pool,
                                std::string_view holder) {
  const auto found = std::ranges::find_if(pool, [&](const SeatMembers& seat) {
    const history::Tenure& tenure = state.tenures.at(seat.ports.front());
    return tenure.is_on() && tenure.holder == holder;
  });
  return found == pool.end() ? nullptr : &*found;
}

bool is_free(const State& state, const SeatMembers& seat) {
  return is_at_rest(state, seat) && !holds_corrections(state, seat);
}

Seating::Seating(State& state, Recorder& recorder, Agenda& agenda, Vacancies& vacancies, Dispatch& dispatch,
                 IngressPorts& ports, StateLog& states, Binder& binder, MayBegin may_begin)
    : state_(state),
      recorder_(recorder),
      agenda_(agenda),
      vacancies_(vacancies),
      dispatch_(dispatch),
      ports_(ports),
      states_(states),
      binder_(binder),
      may_begin_(std::move(may_begin)) {}

Tag Seating::first_free_tag(const SeatMembers& seat) const {
  Tag tag;
  for (const std::uint32_t port : seat.ports) tag = std::max(tag, ports_.first_unpromised(port));
  for (const std::uint32_t federate : seat.federates) {
    const Member& member = state_.members[federate];
    tag = std::max({tag, member.floor, member.timed_out_until});
    if (!member.vacant) tag = std::max({tag, member.last_stamp.next(), earliest_last_tag(member)});
  }
  return without_microstep(tag);
}

std::optional<const SeatMembers*> Seating::take(std::span<const SeatMembers> pool, const std::string& holder,
                                                const Taker& taker, Duration replay_window) {
  if (const SeatMembers* held = seat_held_by(state_, pool, holder)) {
    for (const std::uint32_t port : held->ports) {
      history::Tenure& tenure = state_.tenures.at(port);
      // The same publisher asks again if the answer was lost.
      if (tenure.session != taker.session || tenure.taken_by != taker.publisher)
        tenure.taken_from = taker.from;
      tenure.session = taker.session;
      tenure.taken_by = taker.publisher;
      recorder_.note(tenure);
    }
    return held;
  }
  // Of those that can begin first, the one that has been vacant longest.
  const auto rank = [&](const SeatMembers& seat) {
    return std::pair{first_free_tag(seat), state_.tenures.at(seat.ports.front()).last};
  };
  const SeatMembers* best = nullptr;
  for (const SeatMembers& seat : pool) {
    if (taker.seat != nullptr && taker.seat != &seat) continue;
    if (is_free(state_, seat) && (best == nullptr || rank(seat) < rank(*best))) best = &seat;
  }
  if (best == nullptr) return nullptr;
  Tag first = std::max(first_free_tag(*best), first_tag_for(state_, pool, holder));
  for (const std::uint32_t member : best->all())
    first = std::max(first, without_microstep(vacancies_.first_unread(member)));
  for (const std::uint32_t federate : best->federates) {
    if (!may_begin_(federate, first)) return std::nullopt;
  }
  sign_on(*best,
          {.first = first,
           .holder = holder,
           .session = taker.session,
           .taken_from = taker.from,
           .taken_by = taker.publisher},
          replay_window);
  return best;
}

void Seating::sign_on(const SeatMembers& seat, history::Tenure tenure, Duration replay_window) {
  state_.new_tenures.insert(seat.ports.front());
  for (const std::uint32_t member : seat.all()) vacancies_.end(member, tenure.first);
  // The federates go first, since they may read the ports' presence.
  const history::Tenure& before = state_.tenures.at(seat.ports.front());
  for (const std::uint32_t federate : seat.federates) {
    const history::Tenure& ended = state_.tenures.at(federate);
    start({.federate = federate,
           .first = tenure.first,
           .holder = tenure.holder,
           .last_before = ended.is_epilogue ? ended.last_held() : state_.members[federate].vacated_at,
           .reads_delayed = true});
  }
  tenure.past_holders = before.past_holders;
  std::erase_if(tenure.past_holders, [&](const history::PastHolder& past) {
    return later_by(past.until.time, replay_window) < recorder_.now();
  });
  if (before.was_ever_held()) tenure.past_holders.push_back({before.holder, before.first, tenure.first});
  for (const std::uint32_t port : seat.ports) {
    tenure.federate = port;
    ports_.announce(tenure);
    tenure.past_holders.clear();
  }
}

void Seating::put_in_use(std::vector<std::uint32_t> spares) {
  std::erase_if(spares, [this](std::uint32_t federate) { return !state_.members[federate].vacant; });
  Tag first = std::max({first_free_tag({{}, spares}), Tag{state_.ceiling}, Tag{recorder_.now()}});
  for (const std::uint32_t federate : spares)
    first = std::max(first, without_microstep(vacancies_.first_unread(federate)));
  for (const std::uint32_t federate : spares) vacancies_.end(federate, first);
  for (const std::uint32_t federate : spares)
    start({.federate = federate, .first = first, .reads_delayed = true});
}

void Seating::start(const history::Tenure& tenure) {
  const std::uint32_t federate = tenure.federate;
  states_.save(federate);
  states_.start_over(federate);
  recorder_.note(tenure);
  for (const history::Dropped& dropped : begin_or_end(state_, tenure, recorder_.logged_time()))
    recorder_.note(dropped);
  agenda_[federate] = true;
  binder_.begin(federate);
}

void Seating::sign_off(const SeatMembers& seat, Sign why, const std::string& forced_by) {
  if (state_.members[seat.ports.front()].vacant) return;
  const bool is_awaited = state_.spec.federates[seat.ports.front()].ingress.presence_waits;
  const Tag last = std::max(first_free_tag(seat), is_awaited ? Tag{} : Tag{recorder_.now()});
  const auto ended = [&](std::uint32_t member) {
    history::Tenure tenure = state_.tenures.at(member);
    tenure.sign = why;
    tenure.last = last;
    tenure.forced_by = forced_by;
    return tenure;
  };
  for (const std::uint32_t federate : seat.federates) {
    const history::Tenure tenure = ended(federate);
    recorder_.note(tenure);
    begin_or_end(state_, tenure, recorder_.logged_time());
    agenda_[federate] = true;
  }
  for (const std::uint32_t port : seat.ports) {
    const history::Tenure tenure = ended(port);
    const Tag unheard = ports_.first_unpromised(port);
    if (why == Sign::forced && is_awaited && without_microstep(unheard) < last)
      ports_.tell(port, unheard, {Sign::unheard, tenure.holder});
    ports_.announce(tenure);
  }
}

void Seating::begin_epilogue_if_due(const SeatMembers& seat) {
  if (seat.ports.empty() || !holds_corrections(state_, seat) || !is_at_rest(state_, seat)) return;
  // The actions that a last step has dropped must not be saved after this.
  for (const std::uint32_t federate : seat.federates) states_.save(federate);
  if (!is_at_rest(state_, seat)) return;
  Tag first = first_free_tag(seat);
  for (const std::uint32_t federate : seat.federates)
    first = std::max(first, without_microstep(vacancies_.first_unread(federate)));
  for (const std::uint32_t federate : seat.federates) {
    vacancies_.end(federate, first);
    history::Tenure tenure = state_.tenures.at(federate);
    tenure.before_epilogues = tenure.is_epilogue ? tenure.last_held() : tenure.last;
    tenure.last_before = std::exchange(tenure.last, Tag{first.time + room_for_last_stamps});
    tenure.first = first;
    tenure.reads_delayed = tenure.is_epilogue = true;
    recorder_.note(tenure);
    for (const history::Dropped& dropped : begin_or_end(state_, tenure, recorder_.logged_time()))
      recorder_.note(dropped);
    agenda_[federate] = true;
  }
}

}  // namespace tw::order
