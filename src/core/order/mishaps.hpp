#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <optional>
#include <vector>

#include "base/prefetch.hpp"
#include "history/notes.hpp"

namespace tw::order {

/// The timeouts, tardy messages and overruns under one leader, for an operator's questions. It is not logged.
class Mishaps {
 public:
  struct OfInput {
    std::uint64_t timeouts = 0;
    std::uint64_t tardy = 0;
    Time timed_out_at = Time::min();
    Tag timed_out_until;
    Time tardy_at = Time::min();
    Duration late_by{};  // From the last tardy message's tag to its arrival.
    history::Verdict verdict = history::Verdict::too_close_to_tell;
  };

  struct Overran {
    Time at{};
    history::Overrun overrun;
    bool going_on = false;
  };

  void add(const history::Timeout& timeout, Time now) {
    ++timeouts;
    OfInput& input = inputs_[key(timeout.federate, timeout.input)];
    ++input.timeouts;
    input.timed_out_at = now;
    input.timed_out_until = timeout.until;
  }

  void add(const history::Timeouts& several, Time now) {
    several.each([&](const history::Timeout& timeout) { add(timeout, now); });
  }

  void add(const history::Tardy& message, Time now) {
    ++tardy;
    OfInput& input = inputs_[key(message.federate, message.input)];
    ++input.tardy;
    input.tardy_at = now;
    input.late_by = now - message.intended.time;
    input.verdict = message.verdict;
  }

  void add(const history::Overrun& overrun, Time now) {
    // Every step of a shard that is behind comes here, in the order of the federates.
    if (overrun.federate >= overran_.size()) overran_.resize(overrun.federate + 1);
    std::optional<Overran>& last = overran_[overrun.federate];
    prefetch(&overran_[std::min<std::size_t>(overrun.federate + 8, overran_.size() - 1)]);
    overruns += last && last->overrun.tag == overrun.tag && last->going_on ? 0 : 1;
    last = {now, overrun};
  }

  /// Each is counted now, and not again when it ends.
  void add(const history::Holding& holding, Time now) {
    for (const history::Hold& hold : holding.holds) {
      add(hold.overrun, now);
      overran_[hold.overrun.federate].value().going_on = true;
    }
  }

  /// These two give null if nothing has happened there.
  [[nodiscard]] const OfInput* of_input(std::uint32_t federate, std::uint32_t input) const {
    const auto found = inputs_.find(key(federate, input));
    return found == inputs_.end() ? nullptr : &found->second;
  }

  [[nodiscard]] const Overran* last_overrun(std::uint32_t federate) const {
    return federate < overran_.size() && overran_[federate] ? &*overran_[federate] : nullptr;
  }

  std::uint64_t timeouts = 0;
  std::uint64_t tardy = 0;
  std::uint64_t overruns = 0;

 private:
  static std::uint64_t key(std::uint64_t federate, std::uint32_t input) { return (federate << 32U) | input; }

  boost::unordered_flat_map<std::uint64_t, OfInput> inputs_;
  std::vector<std::optional<Overran>> overran_;  // By federate.
};

}  // namespace tw::order
