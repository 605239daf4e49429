#pragma once

#include <boost/circular_buffer.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include "order/member.hpp"

namespace tw::order {

/// When an input times out. A shard that could not run has not heard its senders, and would make their saved
/// messages tardy for nothing. So the tags of an outage wait a little longer: for as long as it takes to hear
/// a sender that is up, and then while that one keeps advancing, for one maxwait at most.
class Grace {
 public:
  explicit Grace(Duration hop) : hearing_(hops_to_hear * hop) {}

  /// It hears nobody until `listen_from`.
  void take_over(Time now) { last_outage_ = taken_over_ = now; }
  void listen_from(Time time) { listening_from_ = time; }
  /// The senders were stopped too, and are let go one by one. Earlier tags get a whole maxwait from now.
  void end_stop(Time now) { stop_ended_ = now; }
  void thaw(Time now, Duration frozen_for);

  /// For an input that has `wait` for an event at that time. `latest_start` is its federate's.
  Time deadline(const Input& input, Time event, Duration wait, Time now, Duration latest_start = forever) {
    const Time usual = later_by(std::max(event, stop_ended_), wait);
    return event < last_outage_ && usual != forever ? extend(usual, input, event, wait, now, latest_start)
                                                    : usual;
  }
  /// That it is known further is no sign of its sender.
  void note_timeout(const Input& input);

 private:
  static constexpr int hops_to_hear = 3;

  struct Thaw {
    Time at{};
    Duration frozen_for{};
  };
  struct Sign {
    Tag known;
    Time since{};
  };

  Time extend(Time usual, const Input& input, Time event, Duration wait, Time now, Duration latest_start);
  Time last_advance(const Input& input, Time now);

  Duration hearing_;
  Time last_outage_ = Time::min();  // Its end.
  Time taken_over_ = Time::min();
  Time listening_from_ = forever;
  Time stop_ended_ = Time::min();
  boost::circular_buffer_space_optimized<Thaw> thaws_{4096};
  boost::unordered_flat_map<const Input*, Sign> signs_;
};

}  // namespace tw::order
