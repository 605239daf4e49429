#include "model/host.hpp"

#include "base/error.hpp"
#include "base/overloaded.hpp"
#include "base/text.hpp"
#include "order/replay.hpp"
#include "order/snapshot.hpp"

namespace tw::sequential {
namespace {

Bytes snapshot_bytes(order::State& state, std::uint32_t federate) {
  return to_bytes(order::take_snapshot(state, federate));
}

}  // namespace

Host::Host(const ShardSpec& spec, const abi::Catalog& catalog, Spy& spy, Time now, order::TardyPace pace)
    : spec_(spec),
      catalog_(catalog),
      spy_(spy),
      state_(std::make_unique<order::State>(spec, catalog, shelf_)),
      announced_(spec.own_channels()),
      back_since_(now) {
  for (const FederateSpec& federate : spec.federates) maxwaits_.push_back(federate.maxwait.initial);
  state_->pace = pace;
  start_engine(now);
}

void Host::start_engine(Time now) {
  using namespace std::chrono_literals;
  constexpr std::array shifts{0ms, -2ms, 3ms, -9ms, 9ms};
  shift_ = {};
  engine_.emplace(*state_, batch_, now);
  engine_->set_bearing({.shift = shifts.at((spec_.id + log_.size()) % shifts.size())});
}

void Host::commit() {
  if (batch_.empty()) return;
  log_.push_back(copy_of(batch_.view()));
  batch_.clear();
  history::scan_records(
      log_.back(),
      Overloaded{
          [&](const history::Step& step) { note_step(step); },
          [&](const history::Emit& emit) { note_emit(emit); },
          [&](const history::Arrive& arrive) { note_arrival(arrive.channel, arrive.tag); },
          [&](const history::Effect& effect) { note_effect(effect); },
          [&](const history::Bearing& bearing) { shift_ = bearing.shift; },
          [&](const history::Overrun&) { overrun_recorded_ = true; },
          [&](const history::MaxwaitChange& change) { maxwaits_[change.federate] = change.maxwait; },
          [&](const history::Timeout& note) {
            observed(note.federate)
                .timeouts.push_back({moment(), shifted(maxwaits_[note.federate], shift_of(note.federate)),
                                     note.input, note.event, note.from, note.until});
          },
          [&](const history::Tardy& note) {
            observed(note.federate)
                .tardies.push_back({moment(), {note.input, note.intended}, note.delivered});
          },
          [&](const history::Stamp& note) {
            Observed& federate = observed(note.federate);
            federate.stamps.push_back({federate.steps.size(), note.tag, {note.action, note.payload}});
          },
          [&](const history::Quarantine& note) {
            throw Error("{} was quarantined at {}: {}", spec_.federates[note.federate].name,
                        tw::to_text(note.tag), note.reason);
          },
      });
}

void Host::note_step(const history::Step& step) {
  const abi::Kind kind = spec_.types[spec_.federates[step.federate].type].kind;
  if (kind == abi::Kind::ingress) return;
  Observed& federate = observed(step.federate);
  federate.steps.push_back(
      {moment(), back_since_, std::exchange(overrun_recorded_, false), shift_of(step.federate)});
  // The core runs no code of a sink's, so its turns are read from the log.
  if (kind == abi::Kind::sink)
    federate.turns.push_back({.tag = step.tag, .maxwait = maxwaits_[step.federate]});
}

void Host::note_effect(const history::Effect& effect) {
  Observed& sink = observed(effect.federate);
  const InputSpec& input = spec_.federates[effect.federate].inputs[effect.input];
  Turn::Input message{input.port, input.slot, false, copy_of(effect.payload)};
  if (effect.tardy) {
    sink.handler_calls.push_back({std::move(message), effect.tag, sink.tardies.back().delivered});
  } else {
    sink.turns.back().inputs.push_back(std::move(message));
    sink.turns.back().fired.inputs |= abi::bit(input.port);
  }
}

void Host::note_emit(const history::Emit& emit) {
  if (emit.tag < announced_[emit.channel]) {
    throw Error("{} emits at {}, after it promised nothing before {}", spec_.channel_name(emit.channel),
                tw::to_text(emit.tag), tw::to_text(announced_[emit.channel]));
  }
  emitted_.push_back({emit.channel, emit.tag, copy_of(emit.payload)});
  note_arrival(emit.channel, emit.tag);
}

void Host::note_arrival(Channel channel, Tag tag) {
  const Moment now = moment();
  for (std::uint32_t federate = 0; federate < spec_.federates.size(); ++federate) {
    const std::vector<InputSpec>& inputs = spec_.federates[federate].inputs;
    for (std::uint32_t input = 0; input < inputs.size(); ++input) {
      if (inputs[input].channel == channel)
        observed(federate).arrivals[{input, inputs[input].delay.apply(tag)}] = now;
    }
  }
}

std::pair<std::vector<Host::Message>, order::News> Host::release() {
  order::News news = engine_->frontiers().take_news();
  for (const auto& [channel, frontier] : news.frontiers)
    announced_[channel] = std::max(announced_[channel], frontier);
  return {std::exchange(emitted_, {}), std::move(news)};
}

void Host::snapshot_a_little() {
  if (next_snapshot_ == 0) {
    round_start_ = log_.size();
    history::Checkpoint checkpoint;
    order::save_tables(*state_, checkpoint);
    engine_->note(checkpoint);
  }
  engine_->note(order::take_snapshot(*state_, next_snapshot_++));
  commit();
  if (next_snapshot_ < spec_.federates.size()) return;
  next_snapshot_ = 0;
  last_whole_round_ = round_start_;
}

std::unique_ptr<order::State> Host::replay(bool from_snapshots) {
  auto state = std::make_unique<order::State>(spec_, catalog_, shelf_);
  const std::size_t first = from_snapshots ? last_whole_round_.value_or(0) : 0;
  if (from_snapshots && last_whole_round_) {
    for (order::Member& member : state->members) member.health = order::Health::dormant;
    history::scan_records(log_[first],
                          [&](const history::Checkpoint& tables) { order::restore_tables(*state, tables); });
  }
  order::Replay replay{*state};
  spy_.listening = false;
  for (const Bytes& batch : std::span{log_}.subspan(first)) {
    history::scan_records(batch, replay);
    replay.end_batch();
  }
  spy_.listening = true;
  return state;
}

void Host::restart(bool from_snapshots, Time now) {
  std::unique_ptr<order::State> replayed = replay(from_snapshots);
  for (std::uint32_t federate = 0; federate < spec_.federates.size(); ++federate) {
    const FederateSpec& spec = spec_.federates[federate];
    if (replayed->broken.contains(federate))
      throw Error("{}: {}", spec.name, replayed->broken[federate].reason);
    // A stamped port's silence is not logged. The ceiling stands for it.
    if (spec_.types[spec.type].kind == abi::Kind::ingress && !spec.ingress.client_tags) continue;
    if (snapshot_bytes(*replayed, federate) != snapshot_bytes(*state_, federate))
      throw Error("{} is not the same after a replay", spec.name);
  }
  back_since_ = now;
  engine_.reset();
  replayed->pace = state_->pace;
  const std::unique_ptr<order::State> before = std::exchange(state_, std::move(replayed));
  start_engine(now);
  const auto own_actions = [](const order::Member& member) { return member.own_actions.count; };
  if (!std::ranges::equal(before->members, state_->members, {}, own_actions, own_actions))
    throw Error("a restart changed which actions count against a federate's limit");
  commit();
}

void Host::note_what_waits() {
  for (std::uint32_t federate = 0; federate < spec_.federates.size(); ++federate) {
    const order::Member& member = state_->members[federate];
    if (!member.latecomers.empty() && member.actions.size() < state_->pace.most_stamped.count)
      throw Error("tardy messages wait for {}, though it has room", spec_.federates[federate].name);
    for (std::uint32_t input = 0; input < spec_.federates[federate].inputs.size(); ++input) {
      for (const auto& [tag, payload] : state_->members[federate].latecomers.copies(input))
        observed(federate).left_waiting.emplace(input, tag);
    }
  }
}

void Host::back_from_pause(Duration pause) {
  back_since_ = engine_->now();
  engine_->excuse(history::OverrunCause::frozen, pause);
  commit();
}

}  // namespace tw::sequential
