#include "audit/order_check.hpp"

#include <algorithm>
#include <utility>

namespace tw::audit {
namespace {

/// The timer's first tick that is at or after both `tick` and `time`.
Time first_tick_from(Time tick, const TimerSpec& timer, Time time) {
  if (tick >= time) return tick;
  if (timer.period == Duration{} || time == forever) return forever;
  return later_by(time, (timer.period - (time - tick) % timer.period) % timer.period);
}

void add(history::ActionLoad& load, history::ActionLoad more) {
  load = {load.count + more.count, load.bytes + more.bytes};
}

}  // namespace

OrderCheck::OrderCheck(Scene& scene) : scene_(scene), federates_(scene.wiring.federates()) {
  for (std::uint32_t id = 0; id < federates_.size(); ++id) {
    const FederateSpec& federate = scene.wiring.federate(id);
    for (const TimerSpec& timer : federate.timers) federates_[id].next_ticks.push_back(timer.offset);
    federates_[id].two_phases = std::ranges::any_of(scene.wiring.type(id).inputs, &abi::PortInfo::reply);

    if (federate.seat) vacate(id);

    FederateId previous = 0;
    for (const InputSpec& input : federate.inputs) {
      const Route& route = scene.wiring.route(input.channel);
      const FederateId sender =
          route.writer != none
              ? scene.wiring.federate(route.writer).id
              : scene.wiring.spec().inbound[route.links[0].link].imports[route.links[0].position].sender;
      if (sender < previous) scene.flag(Promise::order, "{}'s inputs are not in source order", federate.name);
      previous = sender;
    }
  }
}

void OrderCheck::restore(const history::Checkpoint& checkpoint) {
  gaps_ = checkpoint.gaps;
  stop_ = checkpoint.stop;
}

void OrderCheck::restore(const history::Snapshot& snapshot) {
  Progress& progress = federates_[snapshot.federate];
  if (snapshot.next_ticks.size() != progress.next_ticks.size())
    throw DecodeError("a snapshot has the wrong number of timers");
  progress.floor = snapshot.floor;
  progress.open = snapshot.open_tag ? std::optional{snapshot.open_tag->tag} : std::nullopt;
  progress.next_ticks = snapshot.next_ticks;
  progress.last = snapshot.tenure && !snapshot.is_vacant() ? snapshot.tenure->last : Tag::never();
  progress.stamps.clear();
  for (const history::ScheduledAction& action : snapshot.actions)
    add(progress.stamps[action.tag], {1, action.payload.size()});
  if (snapshot.ended) on(history::EndOfStream{snapshot.federate});
}

bool OrderCheck::on(const history::Step& step, std::span<const Delivery> waiting) {
  const std::uint32_t id = step.federate;
  const bool ingress = scene_.wiring.kind(id) == abi::Kind::ingress;
  if (!ingress && step.consumed != waiting.size()) {
    scene_.flag(Promise::order, "{} consumed {} messages at {}, where {} were on time", scene_.name(id),
                step.consumed, to_text(step.tag), waiting.size());
  }
  if (step.second_phase) {
    finish_tag(step);
    return false;
  }

  Progress& progress = federates_[id];
  if (step.tag < progress.floor) {
    scene_.flag(Promise::order, "{} processed {} after that tag or a later one", scene_.name(id),
                to_text(step.tag));
  }
  progress.floor = std::max(progress.floor, step.tag.next());
  if (ingress) return false;  // Clients may send ahead of the clock and of a stop.

  if (progress.open) {
    scene_.flag(Promise::order, "{} started {} before it had finished {}", scene_.name(id), to_text(step.tag),
                to_text(*progress.open));
  }
  if (progress.two_phases) progress.open = step.tag;
  if (scene_.latest() < step.tag.time) {
    scene_.flag(Promise::order, "{} processed {} when its clock read {}", scene_.name(id), to_text(step.tag),
                to_text(scene_.clock));
  }
  if (stop_ && step.tag > *stop_) {
    scene_.flag(Promise::order, "{} processed {}, past the stop at {}", scene_.name(id), to_text(step.tag),
                to_text(*stop_));
  }
  const bool ticked = take_ticks(id, step.tag);
  const bool stamped = take_stamps(id, step.tag);
  if (!ticked && !stamped && step.tag != progress.last && waiting.empty() && !progress.two_phases &&
      scene_.wiring.type(id).actions.empty()) {
    scene_.flag(Promise::order, "{} stepped at {}, where it had no event", scene_.name(id),
                to_text(step.tag));
  }
  return ticked;
}

void OrderCheck::finish_tag(const history::Step& step) {
  std::optional<Tag>& open = federates_[step.federate].open;
  if (open != step.tag) {
    scene_.flag(Promise::order, "{} took replies at {}, which it had not started", scene_.name(step.federate),
                to_text(step.tag));
  }
  open.reset();
}

bool OrderCheck::take_ticks(std::uint32_t federate, Tag tag) {
  bool ticked = false;
  std::vector<Time>& ticks = federates_[federate].next_ticks;
  for (std::size_t position = 0; position < ticks.size(); ++position) {
    const TimerSpec& timer = scene_.wiring.federate(federate).timers[position];
    const Time tick = outside_gaps(ticks[position], timer);
    if (tick > tag.time) continue;
    if (Tag{tick, 0} == tag) {
      ticked = true;
      ticks[position] = timer.period == Duration{} ? forever : later_by(tick, timer.period);
    } else {
      scene_.flag(Promise::order, "{} left out the tick of {} at {}", scene_.name(federate),
                  scene_.wiring.type(federate).timers[position].name, to_text(tick));
      ticks[position] = first_tick_from(tick, timer, later_by(tag.time, Duration{1}));
      ticked = true;  // One report is enough for this step.
    }
  }
  return ticked;
}

bool OrderCheck::take_stamps(std::uint32_t federate, Tag tag) {
  bool stamped = false;
  auto& stamps = federates_[federate].stamps;
  for (; !stamps.empty() && stamps.begin()->first <= tag; stamps.erase(stamps.begin())) {
    stamped = stamps.begin()->first == tag;
    if (!stamped) {
      scene_.flag(Promise::order, "{} left out its action at {}", scene_.name(federate),
                  to_text(stamps.begin()->first));
    }
  }
  return stamped;
}

Time OrderCheck::outside_gaps(Time tick, const TimerSpec& timer) const {
  for (const history::Gap& gap : gaps_) {
    if (timer.period == Duration{} && gap.defers(tick)) tick = std::max(tick, gap.resumed);
    if (tick > gap.stopped) tick = first_tick_from(tick, timer, gap.resumed);
  }
  return tick;
}

Tag OrderCheck::next_own_event(std::uint32_t federate) const {
  const Progress& progress = federates_[federate];
  if (progress.open) return *progress.open;
  Tag next = progress.stamps.empty() ? Tag::never() : progress.stamps.begin()->first;
  next = std::min(next, progress.last);
  const std::vector<TimerSpec>& timers = scene_.wiring.federate(federate).timers;
  for (std::size_t timer = 0; timer < timers.size(); ++timer)
    next = std::min(next, Tag{outside_gaps(progress.next_ticks[timer], timers[timer])});
  return next;
}

history::ActionLoad OrderCheck::stamped_load(std::uint32_t federate) const {
  history::ActionLoad all = federates_[federate].at_end_of_stream;
  for (const auto& [tag, load] : federates_[federate].stamps) add(all, load);
  return all;
}

bool OrderCheck::may_be_full(std::uint32_t federate) const {
  return !stamped_load(federate).is_under(history::most_actions);
}

bool OrderCheck::passed(const Receiver& to, Tag tag) const {
  const Progress& progress = federates_[to.federate];
  return tag < progress.floor && !(to.reply && progress.open == tag);
}

void OrderCheck::on_time(const Receiver& to, Tag tag) {
  if (!passed(to, tag)) return;
  scene_.flag(Promise::order, "{} got a message for {} after passing that tag without a timeout",
              scene_.name(to), to_text(tag));
}

void OrderCheck::on(const history::Stamp& stamp) {
  Progress& progress = federates_[stamp.federate];
  if (stamp.tag >= progress.floor) {
    const bool same_message = std::exchange(open_stamp_, stamp.tag) == stamp.tag;
    const bool is_new = !progress.stamps.contains(stamp.tag);
    add(progress.stamps[stamp.tag], {1, stamp.payload.size()});
    if (is_new || same_message) return;
    scene_.flag(Promise::order, "{} has an action stamped {}, a tag that already had one",
                scene_.name(stamp.federate), to_text(stamp.tag));
  } else {
    scene_.flag(Promise::order, "{} has an action stamped {}, a tag that it had passed",
                scene_.name(stamp.federate), to_text(stamp.tag));
  }
}

void OrderCheck::on(const history::Skip& skip) {
  const std::vector<TimerSpec>& timers = scene_.wiring.federate(skip.federate).timers;
  const TimerSpec& timer = timers[Wiring::known(skip.timer, timers.size())];
  if (!timer.skips)
    scene_.flag(Promise::order, "{} skipped ticks of a timer that must catch up", scene_.name(skip.federate));
  Time& tick = federates_[skip.federate].next_ticks[skip.timer];
  tick = first_tick_from(tick, timer, skip.until);
}

void OrderCheck::on(const history::EndOfStream& end) {
  std::ranges::fill(federates_[end.federate].next_ticks, forever);
  federates_[end.federate].at_end_of_stream = stamped_load(end.federate);
  federates_[end.federate].stamps.clear();
}

void OrderCheck::on(const history::Tenure& tenure) {
  Progress& progress = federates_[tenure.federate];
  progress.last = tenure.last;
  if (!tenure.is_on()) return;
  const Time first = tenure.first.time;
  progress.floor = std::max(progress.floor, tenure.first);
  progress.next_ticks.clear();
  for (const TimerSpec& timer : scene_.wiring.federate(tenure.federate).timers) {
    progress.next_ticks.push_back(timer.period == Duration{} ? later_by(first, timer.offset)
                                                             : first_tick_from(timer.offset, timer, first));
  }
}

std::size_t OrderCheck::vacate(std::uint32_t federate) {
  Progress& progress = federates_[federate];
  std::ranges::fill(progress.next_ticks, forever);
  progress.at_end_of_stream = {};
  progress.last = Tag::never();
  const std::size_t actions = stamped_load(federate).count;
  progress.stamps.clear();
  return actions;
}

void OrderCheck::on(const history::Gap& gap) {
  gaps_.push_back(gap);
  stop_.reset();
}

void OrderCheck::expect_done(std::uint32_t federate, Tag tag) {
  if (take_ticks(federate, tag) || take_stamps(federate, tag) || federates_[federate].open ||
      federates_[federate].last <= tag) {
    scene_.flag(Promise::order, "{} had not finished the stop tag {}", scene_.name(federate), to_text(tag));
  }
}

}  // namespace tw::audit
