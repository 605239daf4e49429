#pragma once

// Gives out a shard's seats, and ends their tenures.

#include <functional>

#include "order/binder.hpp"
#include "order/ingress_ports.hpp"

namespace tw::order {

/// Null if the holder has none.
const SeatMembers* seat_held_by(const State& state, std::span<const SeatMembers> pool,
                                std::string_view holder);
/// Its last holder's work is done, and none of its federates is in quarantine.
bool is_free(const State& state, const SeatMembers& seat);

/// Who asks for a seat.
struct Taker {
  std::string session;
  std::uint64_t publisher = 0;
  Index from = 0;                     // The entry at which its subscriptions begin.
  const SeatMembers* seat = nullptr;  // If no other will do.
};

class Seating {
 public:
  /// Whether a federate can have that tag's binding just now.
  using MayBegin = std::function<bool(std::uint32_t federate, Tag tag)>;

  Seating(State& state, Recorder& recorder, Agenda& agenda, Vacancies& vacancies, Dispatch& dispatch,
          IngressPorts& ports, StateLog& states, Binder& binder, MayBegin may_begin);

  /// The holder's seat, which it is given if it has none. From now on only that session may publish to it.
  /// Null if the pool is full, and nothing if the holder must ask again, since the seat cannot begin yet.
  /// The seat remembers who has held it within `replay_window`.
  std::optional<const SeatMembers*> take(std::span<const SeatMembers> pool, const std::string& holder,
                                         const Taker& taker, Duration replay_window);
  /// Starts those spares at one tag, but for any that have begun.
  void put_in_use(std::vector<std::uint32_t> spares);
  /// Does nothing to a seat that is signed off.
  void sign_off(const SeatMembers& seat, Sign why, const std::string& forced_by = {});
  /// Begins the seat's epilogue, if it needs one and is ready for it. See leaving.hpp.
  void begin_epilogue_if_due(const SeatMembers& seat);

 private:
  /// The first tag that no member has started, closed or promised away.
  [[nodiscard]] Tag first_free_tag(const SeatMembers& seat) const;
  void sign_on(const SeatMembers& seat, history::Tenure tenure, Duration replay_window);
  void start(const history::Tenure& tenure);

  State& state_;
  Recorder& recorder_;
  Agenda& agenda_;
  Vacancies& vacancies_;
  Dispatch& dispatch_;
  IngressPorts& ports_;
  StateLog& states_;
  Binder& binder_;
  MayBegin may_begin_;
};

}  // namespace tw::order
