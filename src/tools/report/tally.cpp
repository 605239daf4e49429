#include "report/tally.hpp"

#include "base/overloaded.hpp"
#include "base/prefetch.hpp"
#include "storage/segment.hpp"

namespace tw::report {
namespace {

/// A tick goes through its trails in order, and each is two misses of the cache away.
void add_to(std::span<Trail* const> trails, std::size_t place, Time time) {
  constexpr std::size_t lead = 6;
  if (place + 2 * lead < trails.size()) {
    prefetch(trails[place + 2 * lead]);
    if (const Trail* soon = trails[place + lead]; soon != nullptr && !soon->runs.empty())
      prefetch(&soon->runs.back());
  }
  if (trails[place] != nullptr) trails[place]->add(time);
}

}  // namespace

void Footprints::forget_before(Time time) {
  for (auto& [federate, trail] : steps) trail.forget_before(time);
  for (auto& [channel, trail] : messages) trail.forget_before(time);
  for (auto& [input, trail] : tardy) trail.forget_before(time);
}

TallyReader::TallyReader(const audit::Graph& graph, const ShardSpec& shard, const Paths* paths)
    : graph_(graph),
      wiring_(shard),
      holds_(shard),
      steps_(wiring_.federates()),
      messages_(wiring_.channels()),
      keeps_tardy_(wiring_.federates()) {
  for (const FederateSpec& federate : shard.federates) {
    if (federate.seat) tally_.tenures.try_emplace(federate.id);
  }
  if (paths == nullptr) return;
  for (std::size_t place = 0; place < steps_.size(); ++place) {
    const FederateId id = shard.federates[place].id;
    if (paths->federates[id]) steps_[place] = &tally_.footprints.steps[id];
    keeps_tardy_[place] = paths->federates[id] || paths->holders[id];
  }
  for (Channel channel = 0; channel < paths->channels[shard.id].size(); ++channel) {
    if (paths->channels[shard.id][channel]) messages_[channel] = &tally_.footprints.messages[channel];
  }
}

void TallyReader::feed(const storage::Entry& entry) {
  ByteView records = *entry.payload;
  const Time sealed = history::take_header(records).sealed;
  if (entry.thin || entry.index != last_ + 1) {
    tally_.unbroken_since = sealed;
  } else if (entry.index == 1) {
    tally_.unbroken_since = Time::min();
  }
  const bool follows = entry.index == std::exchange(last_, entry.index) + 1;
  const Time sealed_before = std::exchange(tally_.last_sealed, sealed);
  slice(sealed).log_bytes += storage::record_bytes(entry.payload->size());

  const auto count = [&](const auto& message) {
    slice(message.tag.time).messages += wiring_.route(message.channel).receivers.size();
  };
  history::scan_records(
      records,
      Overloaded{
          [&](const history::ClockReading& reading) { holds_.set_clock(reading.now); },
          [&](const history::Step& step) {
            last_step_ = step.tag.time;
            holds_.count(step, slice(last_step_).holds);
            add_to(steps_, audit::Wiring::known(step.federate, steps_.size()), last_step_);
          },
          [&](const history::MaxwaitChange& change) { holds_.set_maxwait(change.federate, change.maxwait); },
          [&](const history::NewSettings& settings) { holds_.take(settings); },
          [&](const history::ShardSettings& settings) { take(settings, sealed); },
          [&](const history::Emit& emit) {
            count(emit);
            add_to(messages_, emit.channel, emit.tag.time);
          },
          [&](const history::Arrive& arrive) { count(arrive); },
          [&](const history::Timeout& timeout) {
            count_timeout(timeout);
            note_blindness(timeout);
          },
          [&](const history::Timeouts& several) {
            several.each([this](const history::Timeout& timeout) { count_timeout(timeout); });
            note_blindness(several.first);
          },
          [&](const history::Tardy& tardy) { count_tardy(tardy); },
          [&](const history::Bearing& bearing) {
            bearing_ = bearing;
            holds_.set_shift(bearing.shift);
          },
          [&](const history::Passage& passage) { passage_ = passage; },
          [&](const history::Stall& stall) {
            const NodeId node =
                tally_.takeovers.empty() ? wiring_.spec().copies.front().node : tally_.takeovers.back().node;
            tally_.stalls.emplace_back(node, Span{stall.from, stall.until});
          },
          [&](const history::Overrun& overrun) {
            holds_.count(overrun, slice(overrun.tag.time).holds);
            tally_.long_holds.unended.erase(overrun.federate);
          },
          [&](const history::Holding& holding) { tally_.long_holds.add(holding, sealed); },
          [&](const history::EndOfStream& end) {
            const FederateSpec& federate = wiring_.federate(end.federate);
            if (!federate.seat) {
              tally_.ended[federate.id] = last_step_;
            } else if (auto& tenures = tally_.tenures[federate.id]; !tenures.empty()) {
              tenures.rbegin()->second = last_step_;
            }
          },
          [&](const history::Tenure& tenure) {
            note_tenure(tenure);
            if (tenure.is_on()) holds_.start_afresh(tenure.federate);
          },
          [&](const history::Snapshot& snapshot) {
            holds_.take(snapshot);
            if (snapshot.tenure) note_tenure(*snapshot.tenure);
            if (snapshot.ended && !wiring_.federate(snapshot.federate).seat)
              tally_.ended.try_emplace(wiring_.federate(snapshot.federate).id, snapshot.floor.time);
          },
          [&](const history::Involved& involved) { note_involved(involved, sealed); },
          [&](const history::Gap& gap) { tally_.pauses[gap.stopped] = gap.resumed; },
          [&](const history::Checkpoint& checkpoint) {
            // Where it has news, the record itself was trimmed.
            take(checkpoint.settings, tally_.budgets.empty() ? Time::min() : sealed);
            for (const history::Gap& gap : checkpoint.gaps) tally_.pauses[gap.stopped] = gap.resumed;
          },
          [&](const history::Move& move) { tally_.moves.emplace_back(sealed, move); },
          [&](const history::Resume& resume) {
            holds_.set_shift({});
            tally_.takeovers.push_back({sealed, resume.node, resume.started, follows ? sealed_before : sealed,
                                        entry.index == 1, resume.cause});
          },
      });
}

Slice& TallyReader::slice(Time time) {
  if (current_ == nullptr || time < current_start_ || time - current_start_ >= slice_width) {
    current_start_ = slice_of(time);
    current_ = &tally_.slices[current_start_];
  }
  return *current_;
}

void TallyReader::count_late(std::uint32_t federate, std::uint32_t input, Lateness lateness) {
  const std::vector<audit::Source>& sources = graph_.sources(wiring_.federate(federate).id);
  const FederateId sender = sources[audit::Wiring::known(input, sources.size())].sender;
  lateness.first_rank = graph_.federate(sender).rank;
  // Only the receiver's shard has the record, and it knows no other shard's holders.
  const bool is_seated = graph_.federate(sender).is_in_pool() && graph_.shard(sender).id == wiring_.spec().id;
  if (is_seated || wiring_.federate(federate).is_in_pool())
    lateness.seats[is_seated ? sender : wiring_.federate(federate).id] = lateness.tags;
  slice(lateness.tags.first).late_feeds[feed_of(graph_, sender)].add(lateness);
}

void TallyReader::take(const history::ShardSettings& settings, Time since) {
  if (!settings.shared) return;
  if (tally_.budgets.empty() || tally_.budgets.rbegin()->second != settings.shared->budgets)
    tally_.budgets[since] = settings.shared->budgets;
}

void TallyReader::note_tenure(const history::Tenure& tenure) {
  const FederateSpec& federate = wiring_.federate(tenure.federate);
  if (!federate.seat) return;
  Time& last = tally_.tenures[federate.id].try_emplace(tenure.first.time, forever).first->second;
  last = std::min(last, tenure.last.time);
}

void TallyReader::note_involved(const history::Involved& involved, Time sealed) {
  const history::Tenure& tenure = involved.tenure;
  if (involved.was_late) {
    tally_.involved[wiring_.federate(tenure.federate).id][tenure.first.time] = tenure.holder;
  } else {
    tally_.forced_off.emplace_back(sealed, tenure);
  }
}

void TallyReader::count_tardy(const history::Tardy& tardy) {
  Lateness lateness{0, 1, {tardy.intended.time, tardy.intended.time}};
  ++lateness.verdicts.at(
      audit::Wiring::known(static_cast<std::size_t>(tardy.verdict), history::verdict_count));
  const Duration own = bearing_.offset.value;
  if (tardy.verdict == history::Verdict::clock &&
      std::chrono::abs(own) > std::chrono::abs(own - passage_.offset.value))
    lateness.receivers_clock = 1;
  count_late(tardy.federate, tardy.input, lateness);
  if (keeps_tardy_[tardy.federate])
    tally_.footprints.tardy[{wiring_.federate(tardy.federate).id, tardy.input}].add(tardy.intended.time);
}

void TallyReader::count_timeout(const history::Timeout& timeout) {
  const Time event = timeout.event.time;
  count_late(timeout.federate, timeout.input, {1, 0, {event, event}});
}

void TallyReader::note_blindness(const history::Timeout& timeout) {
  const Time event = timeout.event.time;
  // The report knows tags by their time alone. An input that was known at (t, 0) was not blind at t, unless
  // the federate went on waiting for it at that same instant.
  const Time from = std::min(event, timeout.from.time + Duration{timeout.from.microstep > 0 ? 1 : 0});
  const Time until = timeout.until.time + Duration{timeout.until.microstep > 0 ? 1 : 0};
  tally_.timed_out[wiring_.federate(timeout.federate).id] +=
      Spans::interval_type{from.count(), until.count()};
}

NodeId leader_at(const ShardSpec& shard, const Tally& tally, Time time) {
  NodeId leader = shard.copies.front().node;
  for (const Takeover& takeover : tally.takeovers) {
    if (takeover.time <= time) leader = takeover.node;
  }
  return leader;
}

}  // namespace tw::report
