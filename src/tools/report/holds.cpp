#include "report/holds.hpp"

#include "audit/listing.hpp"
#include "audit/wiring.hpp"
#include "base/units.hpp"

namespace tw::report {

using Json = nlohmann::ordered_json;

void Holds::add(const Holds& more) {
  timed_steps += more.timed_steps;
  late_events += more.late_events;
  for (const auto& [hold, steps] : more.past_maxwait) past_maxwait[hold] += steps;
  for (const auto& [cause, others] : more.overruns) {
    Overruns& own = overruns[cause];
    own = {own.count + others.count, std::max(own.longest, others.longest)};
  }
}

void Holds::add(const history::Overrun& overrun) {
  Overruns& some = overruns[overrun.cause];
  some = {some.count + 1, std::max(some.longest, overrun.held)};
}

std::uint64_t Holds::overrun_count() const {
  std::uint64_t count = 0;
  for (const auto& [cause, some] : overruns) count += some.count;
  return count;
}

Json to_json(const Holds& holds) {
  const LagCounts steps(holds.past_maxwait.begin(), holds.past_maxwait.end());
  std::uint64_t past_maxwait = 0;
  for (const auto& [hold, count] : steps) past_maxwait += count;
  Json json{
      {"timed_steps", holds.timed_steps}, {"past_maxwait", past_maxwait}, {"late_events", holds.late_events}};
  json.update(quantiles(steps));

  Json histogram = Json::array();
  auto next = holds.past_maxwait.begin();
  for (const int up_to_ms : {1, 2, 5, 10, 20, 50, 100, 1000, 10'000'000}) {
    std::uint64_t count = 0;
    for (; next != holds.past_maxwait.end() && to_lag(next->first) <= std::chrono::milliseconds{up_to_ms};
         ++next)
      count += next->second;
    if (count > 0) histogram.push_back({{"up_to_ms", up_to_ms}, {"steps", count}});
  }
  json["histogram"] = std::move(histogram);

  json["overruns"] = Json::object();
  for (const auto& [cause, some] : holds.overruns) {
    json["overruns"][std::string{audit::to_text(cause)}] = {{"count", some.count},
                                                            {"max_ms", in_ms(to_lag(to_code(some.longest)))}};
  }
  return json;
}

HoldMeter::HoldMeter(const ShardSpec& shard) {
  for (const FederateSpec& federate : shard.federates) {
    ranges_.push_back(federate.maxwait);
    maxwaits_.push_back(federate.maxwait.initial);
  }
}

void HoldMeter::set_maxwait(std::uint32_t federate, Duration maxwait) {
  maxwaits_[audit::Wiring::known(federate, maxwaits_.size())] = maxwait;
}

void HoldMeter::take(const history::NewSettings& settings) {
  Duration& maxwait = maxwaits_[audit::Wiring::known(settings.federate, maxwaits_.size())];
  maxwait = settings.maxwait.in_place_of(ranges_[settings.federate], maxwait);
  ranges_[settings.federate] = settings.maxwait;
}

void HoldMeter::take(const history::Snapshot& snapshot) {
  set_maxwait(snapshot.federate, snapshot.maxwait);
  if (snapshot.settings) ranges_[snapshot.federate] = snapshot.settings->maxwait;
}

void HoldMeter::count(const history::Overrun& overrun, Holds& holds) {
  holds.add(overrun);
  ++holds.past_maxwait[to_code(overrun.held)];
  overran_ = true;
}

void HoldMeter::count(const history::Step& step, Holds& holds) {
  const bool overran = std::exchange(overran_, false);
  const Duration maxwait = maxwaits_[audit::Wiring::known(step.federate, maxwaits_.size())];
  if (maxwait == forever) return;
  ++holds.timed_steps;
  const Time limit = later_by(step.tag.time, shifted(maxwait, ranges_[step.federate].share_of(shift_)));
  if (overran || clock_ < limit) return;
  // A longer hold would have its record, which `verify` checks.
  if (clock_ - limit > history::hold_tolerance) {
    ++holds.late_events;
  } else {
    ++holds.past_maxwait[to_code(clock_ - limit)];
  }
}

}  // namespace tw::report
