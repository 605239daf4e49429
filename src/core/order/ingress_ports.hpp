#pragma once

// A shard's ingress ports: which tags they take, and what silence they promise.
//
// A stamped port promises silence by the clock, and so does any port that is signed off. Such promises are
// not logged one by one. They stay under a logged ceiling, above which a later leader stamps and signs on.

#include "order/calendar.hpp"
#include "order/dispatch.hpp"

namespace tw::order {

inline Tag without_microstep(Tag tag) { return tag.microstep == 0 ? tag : Tag{tag.time + Duration{1}}; }

class IngressPorts {
 public:
  IngressPorts(State& state, Recorder& recorder, Agenda& agenda, Calendar& wakes, Frontiers& frontiers,
               Dispatch& dispatch);

  /// Tells the port's readers how far it has got.
  void visit(std::uint32_t port);
  /// Raises the ceiling well before the clock reaches it, if any output promises silence up to there.
  void renew() {
    if (recorder_.now() >= renew_at_) [[unlikely]]
      raise_ceiling();
  }
  [[nodiscard]] Time next_renewal() const { return renew_at_; }

  /// The first tag that the port can still take; Tag::never() once its stream has ended.
  [[nodiscard]] Tag next_tag(std::uint32_t port) const;
  /// `tag` is at or after `next_tag`.
  void emit(std::uint32_t port, std::uint16_t output, Tag tag, ByteView payload);

  // These two are for a port outside any seat. They do nothing to a port that is so already, or has ended.
  void sign_on(std::uint32_t port, const std::string& holder);
  /// `signer` is the holder, or the operator who forces it.
  void sign_off(std::uint32_t port, Sign why, const std::string& signer);

  /// The first tag that none of the port's outputs has promised away, under this leader or an earlier one.
  [[nodiscard]] Tag first_unpromised(std::uint32_t port) const;
  /// Logs the tenure, and tells the readers of `presence`.
  void announce(const history::Tenure& tenure);
  /// Tells them only.
  void tell(std::uint32_t port, Tag tag, const Presence& presence);

 private:
  /// Some output of the port promises silence up to the ceiling.
  [[nodiscard]] bool follows_ceiling(std::uint32_t port) const;
  void raise_ceiling();
  void review_follower(std::uint32_t port);

  State& state_;
  Recorder& recorder_;
  Agenda& agenda_;
  Calendar& wakes_;
  Frontiers& frontiers_;
  Dispatch& dispatch_;
  Agenda followers_;  // Of the ceiling.
  Time renew_at_ = forever;
};

}  // namespace tw::order
