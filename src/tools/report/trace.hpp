#pragma once

#include <atomic>

#include "report/incidents.hpp"

namespace tw::report {

/// One incident in the Trace Event JSON format, which Perfetto opens. Each node is a process, and times are
/// cluster time since the federation's origin.
class Trace {
 public:
  /// All three outlive this.
  Trace(const Plan& plan, const std::vector<Tally>& tallies, const Incident& incident)
      : plan_(plan), tallies_(tallies), incident_(incident) {}

  /// The events for one of IncidentRecords' records, as text. Any thread may call it.
  std::string events_of(const nlohmann::ordered_json& record);
  /// The whole file: those events, and the stalls and takeovers around them.
  std::string finish(const std::vector<std::string>& events);

 private:
  const Plan& plan_;
  const std::vector<Tally>& tallies_;
  const Incident& incident_;
  std::atomic<std::uint64_t> next_id_ = 1;
};

}  // namespace tw::report
