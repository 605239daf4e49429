#include "shard/serve/sink_feed.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "base/overloaded.hpp"
#include "base/prefetch.hpp"
#include "order/binding.hpp"
#include "order/user_code.hpp"

namespace tw::shard {
namespace {

constexpr std::size_t bytes_per_poll = std::size_t{1} << 20U;
/// A sink that has taken this long in one call gets its other messages later.
constexpr Duration time_per_sink = std::chrono::milliseconds{1};
constexpr Duration retry_delay = std::chrono::milliseconds{100};
constexpr Duration wait_for_load = std::chrono::milliseconds{10};
/// For a batch that is logged anyway, before places and totals get one of their own.
constexpr Duration wait_for_batch = std::chrono::milliseconds{250};

}  // namespace

SinkFeed::SinkFeed(const LeaderParts& parts, order::State& state, Tables& tables, const ClockLog& clock_log)
    : parts_(parts),
      state_(state),
      tables_(tables),
      clock_(parts.copy.clock),
      clock_log_(clock_log),
      sinks_(parts.spec.federates.size()),
      shares_(sinks_.size()),
      opened_with_(sinks_.size()),
      next_(std::max(tables.sinks_done, tables.sink_places.through) + 1) {
  for (const history::SinkPlace& place : tables.sink_places.behind) {
    const history::Cursor cursor = std::max(place.cursor, {tables.sinks_done + 1});
    if (cursor.index < next_) retries_[place.sink] = {.cursor = cursor, .failed_tag = place.failed_tag};
  }
  for (const order::Member& member : state.members) {
    reports_steps_.push_back(member.gives_results && member.type->kind != abi::Kind::sink);
    has_second_phase_.push_back(member.type->reply_inputs != 0);
  }
  uncommitted_totals_.emplace_back(parts.gate.open_index(), tables.totals.all());
}

SinkFeed::~SinkFeed() {
  for (std::size_t sink = 0; sink < sinks_.size(); ++sink)
    order::destroy(parts_.spec.federates[sink].id, sinks_[sink]);
}

void SinkFeed::close_outdated() {
  for (std::uint32_t sink = 0; sink < sinks_.size(); ++sink) {
    const history::Schedule& schedule = state_.schedules[sink];
    if (sinks_[sink] && schedule.spans.empty() && opened_with_[sink] != schedule.current)
      order::destroy(parts_.spec.federates[sink].id, sinks_[sink]);
  }
}

void SinkFeed::prefetch_after(std::size_t effect) const {
  constexpr std::size_t lead = 3;
  if (effect + 3 * lead >= effects_.size()) return;
  const std::vector<FederateSpec>& specs = parts_.spec.federates;
  const std::uint32_t far = effects_[effect + 3 * lead].federate;
  for (const void* part : std::initializer_list<const void*>{
           &specs[far].inputs, &specs[far].deadline, &specs[far].budget, &state_.members[far].quarantined,
           &state_.members[far].id, &sinks_[far], &shares_[far], &state_.schedules[far].current,
           &state_.schedules[far].spans, &opened_with_[far]})
    prefetch(part);
  const std::uint32_t nearer = effects_[effect + 2 * lead].federate;
  prefetch(specs[nearer].inputs.data());
  prefetch<3>(sinks_[nearer].get());
  const history::Effect& near = effects_[effect + lead];
  state_.anchors.prefetch(specs[near.federate].inputs[near.input].channel);
}

std::optional<SinkFeed::Retry> SinkFeed::offer(const history::Effect& effect, history::Cursor cursor,
                                               Duration now) {
  const Time before = std::exchange(served_at_, clock_.local());
  if (last_served_ != none) shares_[last_served_].spent += served_at_ - before;
  Share& share = shares_[last_served_ = effect.federate];
  if (share.call != calls_) share = {calls_};
  if (share.spent >= time_per_sink) return Retry{cursor, now};
  const Retry failed{.cursor = cursor, .at = now + retry_delay, .failed_tag = effect.tag.time};
  const history::ReaderId reader{history::ReaderId::Kind::sink, effect.federate};
  const history::Cut* cut = tables_.cuts.empty() ? nullptr : tables_.cut_of(reader);
  if (cut != nullptr && cut->entry > parts_.gate.released()) return Retry{cursor, now + wait_for_load};
  // The last record of the sinks' places may be older than the cut.
  if (cut != nullptr && cursor < cut->end) return std::nullopt;
  if (state_.members[effect.federate].quarantined) return failed;
  std::unique_ptr<abi::Instance>& sink = sinks_[effect.federate];
  const history::Binding& binding = order::binding_at(state_, effect.federate, effect.tag.time);
  order::FoundType found;
  if (!sink || binding != opened_with_[effect.federate]) [[unlikely]] {
    found = order::find_type(state_, effect.federate, binding.module);
    if (found.is_loading) return Retry{cursor, now + wait_for_load};
    if (found.misfit) parts_.quarantine(effect.federate, effect.tag, *found.misfit);
    if (found.type == nullptr) return failed;
    order::destroy(state_.members[effect.federate].id, sink);
    opened_with_[effect.federate] = binding;
  }
  if (deliver(effect, found.type, cut != nullptr ? cut->lost : MessageGap{})) {
    if (cut != nullptr) tables_.forget_cut(reader);
    return std::nullopt;
  }
  return Retry{.cursor = cursor, .at = failed.at, .failed_tag = failed.failed_tag, .explained = true};
}

bool SinkFeed::deliver(const history::Effect& effect, const abi::Type* type, const MessageGap& gap) {
  const FederateSpec& spec = parts_.spec.federates[effect.federate];
  const InputSpec& input = spec.inputs[effect.input];
  std::unique_ptr<abi::Instance>& sink = sinks_[effect.federate];
  const bool timed = spec.budget != none && !effect.tardy;
  const Time began = timed ? parts_.observer.release_time() : Time{};
  const auto failure = state_.attempt(effect.federate, sink, [&] {
    if (!sink) {
      sink = order::instantiate(parts_.spec, effect.federate, *type,
                                opened_with_[effect.federate].params_or(spec.params));
      served_at_ = clock_.local();
    }
    const Lag lag =
        clock_log_.ages().lag_of(input, effect.tag.time, std::max(served_at_, parts_.engine.now()));
    const bool stale = (lag.may_be_more ? forever : lag.known) > spec.deadline;
    sink->deliver({input.port, input.slot, effect.tag, lag.known, stale, effect.tardy, effect.payload,
                   spec.deadline, gap});
  });
  if (timed && !failure)
    parts_.observer.released(parts_.spec, effect.federate, effect.tag, began, tables_.totals);
  unrecorded_ |= !failure;
  if (failure && (failure->abandoned || failure->interrupted)) {
    parts_.quarantine(effect.federate, effect.tag, *failure);
  } else if (failure && !(retries_.contains(effect.federate) && retries_[effect.federate].explained)) {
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
    parts_.observer.overran(parts_.spec, overrun, tables_.totals);
  if (goes_on) {
    overrunning_[overrun.federate] = overrun.tag;
  } else if (reported != overrunning_.end()) {
    overrunning_.erase(reported);
  }
}

void SinkFeed::feed_all(const storage::Entry& entry, Duration now) {
  effects_.clear();
  Observer& observer = parts_.observer;
  Totals& totals = tables_.totals;
  const Time released_at = observer.release_time();
  history::scan_batch(
      *entry.payload,
      Overloaded{
          [&](const history::Effect& effect) { effects_.push_back(effect); },
          [&](const history::Step& step) {
            lateness_.count(step);
            if (reports_steps_[step.federate] && step.second_phase == has_second_phase_[step.federate])
              observer.released(parts_.spec, step.federate, step.tag, released_at, totals);
          },
          [&](const history::Timeout& timeout) {
            lateness_.count(timeout);
            observer.timed_out(parts_.spec, timeout, totals);
          },
          [&](const history::Tardy& tardy) {
            lateness_.count(tardy);
            observer.tardy(parts_.spec, tardy, totals);
          },
          [&](const history::Overrun& overrun) { report(overrun, false); },
          [&](const history::Holding& holding) {
            for (const history::Hold& hold : holding.holds) report(hold.overrun, true);
          },
          [&](const history::StopRequest& request) {
            if (state_.stop_requested && askers_.insert(request.federate).second)
              observer.stop_requested(parts_.spec, request.federate);
          },
          [&](const history::Quarantine& quarantine) { observer.quarantined(parts_.spec, quarantine); }});
  for (history::Cursor cursor{entry.index}; cursor.taken < effects_.size(); ++cursor.taken) {
    prefetch_after(cursor.taken);
    const history::Effect& effect = effects_[cursor.taken];
    if (retries_.contains(effect.federate)) continue;
    if (const std::optional<Retry> retry = offer(effect, cursor, now)) retries_[effect.federate] = *retry;
  }
}

std::size_t SinkFeed::feed_again(const storage::Entry& entry, Duration now) {
  std::size_t left = 0;
  std::uint32_t seen = 0;
  history::scan_batch(*entry.payload, [&](const history::Effect& effect) {
    const history::Cursor cursor{entry.index, seen++};
    const auto found = retries_.find(effect.federate);
    if (found == retries_.end() || !found->second.in_pass || cursor < found->second.cursor) return;
    const std::optional<Retry> retry = offer(effect, cursor, now);
    if (!retry) return found->second.failed_tag.reset();
    const bool was_explained = std::exchange(found->second, *retry).explained;
    found->second.explained |= was_explained;
    ++left;
  });
  return left;
}

bool SinkFeed::pass_over_log(std::span<Retry* const> due, Duration now) {
  std::size_t bytes = 0;
  auto joining = due.begin();
  while (joining != due.end() && bytes < bytes_per_poll) {
    const auto first = joining;
    Index index = (*first)->cursor.index;
    std::size_t in_pass = 0;
    do {
      for (; joining != due.end() && (*joining)->cursor.index == index; ++joining, ++in_pass)
        (*joining)->in_pass = true;
      const std::optional<storage::Entry> entry = parts_.log.read(index);
      if (!entry) break;
      bytes += entry->payload->size();
      in_pass -= feed_again(*entry, now);
    } while (++index < next_ && in_pass > 0 && bytes < bytes_per_poll);
    for (Retry* retry : std::span{first, joining}) {
      if (std::exchange(retry->in_pass, false)) retry->cursor = std::max(retry->cursor, {index});
    }
  }
  return bytes > 0;
}

bool SinkFeed::catch_up(Duration now) {
  if (retries_.empty()) return false;
  begin_call();
  follow_cuts();
  std::vector<Retry*> due;
  for (auto& [sink, retry] : retries_) {
    if (!state_.members[sink].quarantined && retry.at <= now) due.push_back(&retry);
  }
  const auto index_of = [](const Retry* retry) { return retry->cursor.index; };
  std::ranges::sort(due, {}, index_of);
  // Those that are furthest behind go first, and take the others along as they reach them.
  auto first = due.begin();
  if (!due.empty() && nearest_share_.takes_turn(true))
    first = std::ranges::lower_bound(due, index_of(due.back()), {}, index_of);
  const bool has_read = pass_over_log({first, due.end()}, now);
  std::erase_if(retries_, [&](const auto& retry) { return retry.second.cursor.index == next_; });
  update_places();
  return has_read || first != due.begin();
}

Duration SinkFeed::poll(Duration now) {
  while (!uncommitted_totals_.empty() && uncommitted_totals_.front().first <= parts_.gate.released()) {
    parts_.observer.counted(parts_.spec, uncommitted_totals_.front().second);
    uncommitted_totals_.pop_front();
  }
  begin_call();
  Duration wake = forever;
  for (std::size_t bytes = 0; next_ <= parts_.gate.released(); ++next_) {
    if (bytes >= bytes_per_poll) {
      wake = now;
      break;
    }
    const std::optional<storage::Entry> entry = parts_.log.read(next_);
    if (!entry) break;
    bytes += entry->payload->size();
    feed_all(*entry, now);
  }
  for (const auto& [sink, retry] : retries_) {
    if (!state_.members[sink].quarantined && retry.at > now) wake = std::min(wake, retry.at);
  }
  update_places();
  // Nodes exit at a stop without a last word. Totals alone can wait for the entries that are on their way.
  const bool past_stop = state_.stop && state_.stop->time < parts_.engine.now();
  if ((past_stop && (unrecorded_ || next_ > parts_.gate.sealed())) || record_by_ <= now) record_places();
  if (has_news()) record_by_ = std::min(record_by_, now + wait_for_batch);
  return std::min(wake, record_by_);
}

std::optional<Time> SinkFeed::stuck_at(std::uint32_t sink) const {
  const auto found = retries_.find(sink);
  return found == retries_.end() ? std::nullopt : found->second.failed_tag;
}

void SinkFeed::follow_cuts() {
  for (const history::SinkPlace& place : tables_.sink_places.behind) {
    const auto retry = retries_.find(place.sink);
    if (retry == retries_.end() || retry->second.cursor >= place.cursor) continue;
    retry->second.cursor = place.cursor;
    unrecorded_ = true;
  }
}

void SinkFeed::update_places() {
  follow_cuts();
  Index& done = tables_.sinks_done;
  done = next_ - 1;
  history::SinkPlaces& places = tables_.sink_places;
  places.through = retries_.empty() ? 0 : done;
  places.behind.clear();
  for (const auto& [sink, retry] : retries_) {
    done = std::min(done, retry.cursor.index - 1);
    places.behind.push_back({sink, retry.cursor, retry.failed_tag});
  }
}

void SinkFeed::ride_along() {
  // The places of many failing sinks would weigh on every batch.
  if (retries_.empty() && !parts_.gate.batch().empty()) record_places();
}

void SinkFeed::record_again() {
  Totals& totals = tables_.totals;
  for (const history::Total& total : totals.all()) totals.change(total.number);
  unrecorded_ = true;
  record_places();
}

void SinkFeed::record_places() {
  if (!has_news()) return;
  unrecorded_ = false;
  record_by_ = forever;
  Tables& tables = tables_;
  history::SinksDone done{tables.sinks_done, tables.sink_places, tables.totals.take_changes()};
  parts_.note(done);
  for (const history::Involved& involved : lateness_.take_involved()) parts_.note(involved);
  if (!done.totals.empty())
    uncommitted_totals_.emplace_back(parts_.gate.open_index(), std::move(done.totals));
}

}  // namespace tw::shard
