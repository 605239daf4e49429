#include "shard/serve/sink_feed.hpp"

#include <algorithm>
#include <limits>

#include "base/error.hpp"
#include "base/overloaded.hpp"
#include "base/prefetch.hpp"
#include "order/user_code.hpp"
#include "shard/scheduler.hpp"

namespace tw::shard {
namespace {

constexpr Duration retry_delay = std::chrono::milliseconds{100};
constexpr Index given = std::numeric_limits<Index>::max();

}  // namespace

SinkFeed::SinkFeed(const LeaderParts& parts, Index& done, Clock& clock)
    : parts_(parts), done_(done), clock_(clock), sinks_(parts.spec.federates.size()), next_(done + 1) {
  for (const FederateSpec& federate : parts.spec.federates) {
    reports_steps_.push_back(federate.budget != none &&
                             parts.spec.types[federate.type].kind != abi::Kind::sink);
  }
}

SinkFeed::~SinkFeed() {
  for (std::size_t sink = 0; sink < sinks_.size(); ++sink)
    order::destroy(parts_.spec.federates[sink].id, sinks_[sink]);
}

/// A bank of sinks is mostly served in order.
void SinkFeed::prefetch_after(std::size_t sink) const {
  constexpr std::size_t lead = 4;
  if (sink + 2 * lead >= sinks_.size()) return;
  const std::vector<FederateSpec>& specs = parts_.spec.federates;
  prefetch<sizeof(FederateSpec) / cache_line_bytes + 1>(&specs[sink + 2 * lead]);
  prefetch(&parts_.state.members[sink + lead].quarantined);
  prefetch(specs[sink + lead].inputs.data());
  prefetch<3>(sinks_[sink + lead].get());
}

bool SinkFeed::deliver(const history::Effect& effect) {
  if (parts_.state.members[effect.federate].quarantined) return false;
  prefetch_after(effect.federate);
  const FederateSpec& spec = parts_.spec.federates[effect.federate];
  const InputSpec& input = spec.inputs[effect.input];
  std::unique_ptr<abi::Instance>& sink = sinks_[effect.federate];
  const bool timed = spec.budget != none && !effect.tardy;
  const Time began = timed ? parts_.observer.release_time() : Time{};
  const auto failure = order::attempt(spec.id, sink, [&] {
    if (!sink)
      sink =
          order::instantiate(parts_.spec, effect.federate, *parts_.state.members[effect.federate].type->code);
    const Time now = clock_.local();
    first_delivery_ = std::min(first_delivery_, now);
    is_out_of_time_ = now - first_delivery_ >= Scheduler::quantum;
    const Duration lag = std::max(now, parts_.engine.now()) - effect.tag.time;
    sink->deliver(
        {input.port, input.slot, effect.tag, lag, lag > spec.deadline, effect.tardy, effect.payload});
  });
  if (timed && !failure) parts_.observer.released(parts_.spec, effect.federate, effect.tag, began);
  unrecorded_ |= !failure;
  if (failure && failure->abandoned) {
    parts_.quarantine(effect.federate, effect.tag, failure->reason);
  } else if (failure && !retries_.contains(effect.federate)) {
    parts_.observer.warn(parts_.spec,
                         fmt::format("sink {} failed, and gets the message again until it succeeds: {}",
                                     spec.name, failure->reason));
  }
  return !failure;
}

/// An overrun that lasts is reported with its first record, and not again.
void SinkFeed::report(const history::Overrun& overrun, bool goes_on) {
  const auto reported = overrunning_.find(overrun.federate);
  if (reported == overrunning_.end() || reported->second != overrun.tag)
    parts_.observer.overran(parts_.spec, overrun);
  if (goes_on) {
    overrunning_[overrun.federate] = overrun.tag;
  } else if (reported != overrunning_.end()) {
    overrunning_.erase(reported);
  }
}

bool SinkFeed::is_result(const history::Step& step) const {
  return reports_steps_[step.federate] &&
         step.second_phase == (parts_.state.members[step.federate].type->reply_inputs != 0);
}

void SinkFeed::cleared(Index index, const SharedBytes& batch) {
  if (index <= parts_.gate.let_out()) return;
  const order::Dependence& dependence = parts_.gate.dependence();
  Partial partial{index, batch};
  const auto add = [&](std::uint32_t federate) { partial.needs.push_back(dependence.of_federate(federate)); };
  history::scan_batch(*batch, Overloaded{[&](const history::Effect& effect) { add(effect.federate); },
                                         [&](const history::Step& step) {
                                           if (is_result(step)) add(step.federate);
                                         }});
  if (partial.needs.empty()) return;
  partial.least = std::ranges::min(partial.needs);
  partials_.push_back(std::move(partial));
}

bool SinkFeed::take_result(Partial& partial, std::size_t position, std::uint32_t federate) {
  Index& needs = partial.needs[position];
  // A sink that is tried again reads only whole entries, and may have caught up before this one is whole.
  const bool due = needs <= parts_.gate.committed() && !retries_.contains(federate);
  if (due) needs = given;
  partial.least = std::min(partial.least, needs);
  return due;
}

SinkFeed::Place::Place(Index entry, SharedBytes bytes) : index(entry), batch(std::move(bytes)) {
  ByteView records = *batch;
  history::take_header(records);
  reader = history::Reader{records};
}

bool SinkFeed::read_on(Place& place, auto&& visit) {
  while (!place.reader.done() && !is_out_of_time_) place.reader.next(visit);
  return place.reader.done();
}

bool SinkFeed::feed_all(Place& place, Partial* partial, Duration now) {
  const auto is_due = [&](std::uint32_t federate) {
    return partial != nullptr ? take_result(*partial, place.results++, federate)
                              : !retries_.contains(federate);
  };
  const auto give = [&](const history::Effect& effect) {
    if (!is_due(effect.federate) || deliver(effect)) return;
    history::Cursor cursor{place.index};
    history::scan_batch(*place.batch, [&](const history::Effect& other) {
      if (other.federate == effect.federate && other.payload.data() < effect.payload.data()) ++cursor.taken;
    });
    retries_[effect.federate] = {cursor, now + retry_delay, effect.tag.time};
  };
  Observer& observer = parts_.observer;
  const Overloaded give_results{give, [&](const history::Step& step) {
                                  if (is_result(step) && is_due(step.federate))
                                    observer.released(parts_.spec, step.federate, step.tag,
                                                      observer.release_time());
                                }};
  if (place.index > parts_.gate.let_out()) return read_on(place, give_results);
  return read_on(
      place,
      Overloaded{
          give_results, [&](const history::Timeout& timeout) { observer.timed_out(parts_.spec, timeout); },
          [&](const history::Tardy& tardy) { observer.tardy(parts_.spec, tardy); },
          [&](const history::Overrun& overrun) { report(overrun, false); },
          [&](const history::Holding& holding) {
            for (const history::Hold& hold : holding.holds) report(hold.overrun, true);
          },
          [&](const history::StopRequest& request) {
            if (parts_.state.stop_requested && askers_.insert(request.federate).second)
              observer.stop_requested(parts_.spec, request.federate);
          },
          [&](const history::Quarantine& quarantine) { observer.quarantined(parts_.spec, quarantine); }});
}

Duration SinkFeed::feed_one(std::uint32_t sink, Retry& retry, Duration now) {
  if (parts_.state.members[sink].quarantined) return forever;
  const Quantum quantum{clock_, Scheduler::quantum};
  for (bool is_first = true; now >= retry.at && retry.cursor.index < next_; is_first = false) {
    if (!is_first && quantum.is_over()) return now;
    const std::optional<storage::Entry> entry = parts_.log.read(retry.cursor.index);
    if (!entry) return forever;
    std::uint32_t seen = 0;
    Place place{entry->index, entry->payload};
    const bool is_through = read_on(place, [&](const history::Effect& effect) {
      if (effect.federate != sink || seen++ != retry.cursor.taken) return;
      if (deliver(effect)) {
        ++retry.cursor.taken;
        retry.failed_tag.reset();
      } else {
        retry.at = now + retry_delay;
        retry.failed_tag = effect.tag.time;
      }
    });
    if (!is_through) return std::max(now, retry.at);
    if (now >= retry.at) retry.cursor = {entry->index + 1};
  }
  return retry.cursor.index < next_ ? retry.at : forever;
}

bool SinkFeed::feed_whole_entries(Duration now) {
  const Quantum quantum{clock_, Scheduler::quantum};
  for (const Index first = next_; next_ <= parts_.gate.let_out(); ++next_) {
    if (!place_) {
      if (is_out_of_time_ || (next_ > first && quantum.is_over())) return false;
      const std::optional<storage::Entry> entry = parts_.log.read(next_);
      if (!entry) break;
      place_.emplace(next_, entry->payload);
    }
    const bool was_partial = !partials_.empty() && partials_.front().index == next_;
    if (!feed_all(*place_, was_partial ? &partials_.front() : nullptr, now)) return false;
    place_.reset();
    if (was_partial) partials_.pop_front();
  }
  return true;
}

bool SinkFeed::feed_partial_entries(Duration now) {
  if (next_ <= parts_.gate.let_out()) return true;
  for (Partial& partial : partials_) {
    if (partial.least > parts_.gate.committed()) continue;
    partial.least = given;
    Place place{partial.index, partial.batch};
    if (feed_all(place, &partial, now)) continue;
    partial.least = 0;
    return false;
  }
  return true;
}

Duration SinkFeed::poll(Duration now) {
  restart_time();
  Duration wake = feed_whole_entries(now) ? forever : now;
  // A sink that is tried again must get on though the others take all their time.
  if (!retries_.empty()) restart_time();
  for (auto& [sink, retry] : retries_) wake = std::min(wake, feed_one(sink, retry, now));
  // One that rejoined them in the middle of an entry would miss its start.
  std::erase_if(retries_, [&](const auto& retry) {
    return !place_ && retry.second.cursor.index == next_ && !retry.second.failed_tag;
  });
  if (!feed_partial_entries(now)) wake = now;
  record_progress();
  return wake;
}

std::optional<Time> SinkFeed::stuck_at(std::uint32_t sink) const {
  const auto found = retries_.find(sink);
  return found == retries_.end() ? std::nullopt : found->second.failed_tag;
}

void SinkFeed::record_progress() {
  done_ = next_ - 1;
  for (const auto& [sink, retry] : retries_) done_ = std::min(done_, retry.cursor.index - 1);
  // It only shortens what is given again after a crash, so it waits for a batch that is logged anyway.
  if (!unrecorded_ || parts_.gate.batch().empty()) return;
  parts_.note(history::SinksDone{done_});
  unrecorded_ = false;
}

}  // namespace tw::shard
