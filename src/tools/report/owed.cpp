#include "report/owed.hpp"

#include <algorithm>

namespace tw::report {
namespace {

void put_in_order(std::vector<Time>& times) {
  if (!std::ranges::is_sorted(times)) std::ranges::sort(times);
  times.erase(std::unique(times.begin(), times.end()), times.end());
}

template <class Key>
void list(const std::map<Key, Trail>& trails, const Key& key, Duration delay, Span span,
          std::vector<Time>& times) {
  if (const auto found = trails.find(key); found != trails.end()) found->second.list(delay, span, times);
}

/// Adds the ticks that are a whole period or more from any other work.
void fill_silences(std::vector<Time>& owed, const std::vector<Time>& ticks, Duration period) {
  std::vector<Time> added;
  for (const Time tick : ticks) {
    const auto next = std::ranges::upper_bound(owed, tick - period);
    if (next != owed.end() && *next - tick < period) continue;
    if (added.empty() || tick - added.back() >= period) added.push_back(tick);
  }
  owed.insert(owed.end(), added.begin(), added.end());
  put_in_order(owed);
}

}  // namespace

Span Owed::lifetime(const Lead& lead) const {
  const std::map<FederateId, Time>& ended = tally_of(lead.federate).ended;
  const auto end = ended.find(lead.federate);
  return {measured_.first,
          std::min(measured_.last, end == ended.end() ? forever : later_by(end->second, lead.delay))};
}

Owed::Times Owed::steps(const Lead& lead) const {
  Times times;
  list(tally_of(lead.federate).footprints.steps, lead.federate, lead.delay, measured_, times);
  put_in_order(times);
  return times;
}

Owed::Times Owed::ticks(const Lead& lead) const {
  Times times;
  const Span span = lifetime(lead);
  const std::vector<TimerSpec>& timers = graph_.federate(lead.federate).timers;
  for (std::size_t place = 0; place < timers.size(); ++place) {
    if ((lead.timers & abi::bit(place)) == 0) continue;
    const TimerSpec& timer = timers[place];
    const std::int64_t more = timer.period > Duration{} ? forever / timer.period : 0;
    Trail{{{timer.offset, timer.period, more}}}.list(lead.delay, span, times);
  }
  std::erase_if(times, [&](Time tick) {
    const Tally& tally = tally_of(lead.federate);
    return tally.is_paused_at(tick - lead.delay) || tally.is_vacant_at(lead.federate, tick - lead.delay);
  });
  return times;
}

const Owed::Times& Owed::undone(const Lead& lead) {
  const auto [entry, is_new] = undone_.try_emplace(lead);
  Times& undone = entry->second;
  if (!is_new) return undone;

  const Span span = lifetime(lead);
  const std::vector<audit::Source>& sources = graph_.sources(lead.federate);
  Times events = ticks(lead);
  for (std::uint32_t input = 0; input < sources.size(); ++input) {
    const audit::Source& source = sources[input];
    if ((lead.inputs & abi::bit(source.port)) == 0) continue;
    list(tally_of(source.sender).footprints.messages, source.channel,
         later_by(lead.delay, source.delay.after), span, events);
    // It may have run that tag, but not with this message.
    list(tally_of(lead.federate).footprints.tardy, {lead.federate, input}, lead.delay, span, undone);
  }
  std::erase_if(events, [&](Time event) {
    return tally_of(lead.federate).is_vacant_at(lead.federate, event - lead.delay);
  });
  put_in_order(events);
  std::ranges::set_difference(events, steps(lead), std::back_inserter(undone));
  return undone;
}

std::vector<Time> Owed::by(FederateId member) {
  const std::vector<Lead> leads = leads_to(graph_, {&member, 1});
  Times owed = steps(leads.front());
  for (const Lead& lead : leads) {
    const Times& more = undone(lead);
    owed.insert(owed.end(), more.begin(), more.end());
    longest_delay_ = std::max(longest_delay_, lead.delay);
  }
  put_in_order(owed);

  // Its fail-safe wants a command in every period, whatever the sender thinks.
  if (const Duration period = graph_.federate(member).command_period; period > Duration{}) {
    Times beats;
    for (const Lead& lead : leads) std::ranges::copy(ticks(lead), std::back_inserter(beats));
    put_in_order(beats);
    // The command for a tick near the end may come after it.
    std::erase_if(beats, [&](Time tick) { return tick > measured_.last - period; });
    fill_silences(owed, beats, period);
  }
  return owed;
}

std::vector<Time> Owed::silent_steps(FederateId member) {
  if (graph_.federate(member).outputs.empty()) return {};
  const std::vector<Lead> leads = leads_to(graph_, {&member, 1});
  Times owed_anyway;
  for (const Lead& lead : leads) std::ranges::copy(undone(lead), std::back_inserter(owed_anyway));
  for (const OutputSpec& output : graph_.federate(member).outputs) {
    for (Channel channel = output.first_channel; channel < output.first_channel + output.width; ++channel)
      list(tally_of(member).footprints.messages, channel, {}, measured_, owed_anyway);
  }
  put_in_order(owed_anyway);
  Times silent;
  std::ranges::set_difference(steps(leads.front()), owed_anyway, std::back_inserter(silent));
  return silent;
}

}  // namespace tw::report
