#include "report/schedule.hpp"

#include <algorithm>
#include <queue>

#include "model/triggers.hpp"

namespace tw::report {
namespace {

constexpr abi::Triggers everything{~abi::Mask{0}, ~abi::Mask{0}, 0};

struct Lead {
  FederateId federate = 0;
  abi::Triggers triggers;
  Duration delay{};  // From there to the federate that owes.
};

}  // namespace

Schedule schedule_of(const audit::Graph& graph, FederateId federate,
                     const std::map<FederateId, Time>& ended) {
  Schedule schedule;
  std::set<std::pair<FederateId, std::uint16_t>> followed;
  for (std::queue<Lead> leads{{Lead{federate, everything}}}; !leads.empty(); leads.pop()) {
    const Lead lead = leads.front();
    const std::vector<TimerSpec>& timers = graph.federate(lead.federate).timers;
    const auto end = ended.find(lead.federate);
    const Time last = end == ended.end() ? forever : later_by(end->second, lead.delay);
    bool timed = false;
    for (std::size_t timer = 0; timer < timers.size(); ++timer) {
      if ((lead.triggers.timers & abi::bit(timer)) == 0) continue;
      schedule.insert({later_by(timers[timer].offset, lead.delay), timers[timer].period, last});
      timed = true;
    }
    if (timed) continue;
    for (const audit::Source& source : graph.sources(lead.federate)) {
      if ((lead.triggers.inputs & abi::bit(source.port)) == 0) continue;
      if (!followed.emplace(source.sender, source.output).second) continue;
      leads.push({source.sender, output_triggers(graph.type(source.sender))[source.output].direct,
                  later_by(lead.delay, source.delay.after)});
    }
  }
  return schedule;
}

std::vector<Time> ticks_within(const Schedule& schedule, Span span) {
  std::vector<Time> ticks;
  for (const Beat& beat : schedule) {
    const bool repeats = beat.period > Duration{};
    Time tick = beat.first;
    if (repeats && tick < span.first) tick += (span.first - tick) / beat.period * beat.period;
    for (; tick <= std::min(span.last, beat.last); tick = later_by(tick, repeats ? beat.period : forever)) {
      if (tick >= span.first) ticks.push_back(tick);
    }
  }
  std::ranges::sort(ticks);
  ticks.erase(std::unique(ticks.begin(), ticks.end()), ticks.end());
  return ticks;
}

}  // namespace tw::report
