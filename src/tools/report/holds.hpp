#pragma once

// How long federates held their tags past tag + maxwait.

#include <map>
#include <nlohmann/json.hpp>
#include <optional>
#include <vector>

#include "history/batch.hpp"
#include "model/shard_spec.hpp"
#include "report/lags.hpp"

namespace tw::report {

struct Holds {
  struct Overruns {
    std::uint64_t count = 0;
    Duration longest{};
  };

  std::uint64_t timed_steps = 0;  // Of federates with a finite maxwait.
  std::uint64_t late_events = 0;  // Steps whose event itself came long after the maxwait, and was not held.
  std::map<LagCode, std::uint64_t> past_maxwait;  // How many steps had each hold.
  std::map<history::OverrunCause, Overruns> overruns;

  void add(const Holds& more);
  void add(const history::Overrun& overrun);
  [[nodiscard]] std::uint64_t overrun_count() const;
};

nlohmann::ordered_json to_json(const Holds& holds);

/// Follows one shard's clock and maxwaits through its history.
class HoldMeter {
 public:
  explicit HoldMeter(const ShardSpec& shard);

  void set_clock(Time now) { clock_ = now; }
  void set_shift(Duration shift) { shift_ = shift; }
  void set_maxwait(std::uint32_t federate, Duration maxwait);
  void start_afresh(std::uint32_t federate) { set_maxwait(federate, ranges_.at(federate).initial); }
  void take(const history::NewSettings& settings);
  void take(const history::Snapshot& snapshot);
  void count(const history::Overrun& overrun, Holds& holds);
  void count(const history::Step& step, Holds& holds);

 private:
  std::vector<Maxwait> ranges_;
  std::vector<Duration> maxwaits_;
  Time clock_{};
  Duration shift_{};
  bool overran_ = false;  // The next step's hold is in its overrun record.
};

}  // namespace tw::report
