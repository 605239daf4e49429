#include "shard/serve/owed_work.hpp"

namespace tw::shard {
namespace {

using protocol::Obstacle;
using protocol::Owing;

/// Work that is less late than this is counted when it is released.
constexpr Duration noticeable = std::chrono::milliseconds{250};
/// No chain of microsteps that means to end is this long.
constexpr std::uint32_t many_microsteps = 1'000;

/// Nothing is owed for the time of a stop.
Time last_start(const order::State& state) { return state.gaps.empty() ? Time{} : state.gaps.back().resumed; }

/// A message that came late has been held only since it came.
Time held_since(const order::Member& member, Tag event) {
  Time since = forever;
  for (const order::Input& input : member.inputs) {
    if (input.queue.next_tag() == event) since = std::min(since, input.queue.front().arrived);
  }
  return since == forever ? event.time : std::max(since, event.time);
}

class Review {
 public:
  Review(const LeaderParts& parts, const protocol::ShardStatus& status)
      : parts_(parts), status_(status), horizon_(status.now - noticeable) {}

  [[nodiscard]] std::optional<Owing> of(std::uint32_t federate) const {
    const order::Member& member = parts_.state.members[federate];
    const Tag event = member.next_event();
    std::optional<Owing> owing;
    if (event.time < horizon_) {
      owing = holding(member, event);
    } else if (parts_.spec.federates[federate].budget != none) {
      owing = starving(member);
      if (const Time due = command_due(parts_.state, federate);
          due < horizon_ && !(owing && owing->certain)) {
        if (!owing) owing = {.obstacle = Obstacle::no_command};
        owing->since = due;
        owing->certain = true;
      }
      if (!owing && status_.unreleased_for > noticeable)
        owing = {.obstacle = Obstacle::commit, .since = status_.now - status_.unreleased_for};
    } else if (const Time due = command_due(parts_.state, federate); due < horizon_) {
      owing = starving(member).value_or(Owing{.obstacle = Obstacle::no_command});
      owing->since = due;
      owing->certain = true;
    }
    if (!owing) return std::nullopt;
    owing->federate = federate;
    owing->beat = member.beat;
    owing->heard = status_.unheard.empty();
    if (status_.stop && Tag{owing->since} > *status_.stop) owing->obstacle = Obstacle::stop;
    if (member.quarantined) owing->obstacle = Obstacle::quarantine;
    return owing;
  }

 private:
  [[nodiscard]] Owing holding(const order::Member& member, Tag event) const {
    Owing owing{.since = event.time,
                .certain = true,
                .held_since = held_since(member, event),
                .maxwait = member.patience()};
    const order::Input* awaited = nullptr;
    for (const order::Input& input : member.inputs) {
      if (input.settled_before(member.needed(input, event))) continue;
      if (awaited == nullptr || input.known < awaited->known) awaited = &input;
    }
    if (event.microstep >= many_microsteps) {
      owing.obstacle = Obstacle::microsteps;
    } else if (member.lag > Duration{}) {
      owing.obstacle = Obstacle::rehearsal;
    } else if (status_.hold == protocol::Hold::quota) {
      owing.obstacle = Obstacle::quota;
    } else if (awaited != nullptr) {
      const bool bound = awaited->known.time < status_.bound && member.maxwait != forever;
      owing.obstacle = bound ? Obstacle::lease : Obstacle::input;
      owing.awaited = awaited->channel;
    }
    return owing;
  }

  /// It has no event, and has not heard that there will be none. A tick that is missing outweighs mere
  /// silence.
  [[nodiscard]] std::optional<Owing> starving(const order::Member& member) const {
    std::optional<Owing> worst;
    for (const order::Input& input : member.inputs) {
      if (input.known.time >= horizon_) continue;
      const Owing owing{
          .obstacle = Obstacle::input,
          .since = input.rhythm->next_from(std::max(input.known, Tag{last_start(parts_.state)})).time,
          .certain = input.rhythm->period > Duration{},
          .awaited = input.channel};
      if (owing.since >= horizon_) continue;
      if (!worst || std::pair{!owing.certain, owing.since} < std::pair{!worst->certain, worst->since})
        worst = owing;
    }
    return worst;
  }

  const LeaderParts& parts_;
  const protocol::ShardStatus& status_;
  Time horizon_;
};

void look_ahead(const LeaderParts& parts, protocol::ShardStatus& status) {
  const order::State& state = parts.state;
  const Time now = std::max(status.now, Time{});  // The origin may be still to come.
  for (std::uint32_t federate = 0; federate < state.members.size() && !status.port_ahead; ++federate) {
    const order::Member& port = state.members[federate];
    if (port.type->kind != abi::Kind::ingress || port.ended) continue;
    const FederateSpec& spec = parts.spec.federates[federate];
    if (spec.ingress.client_tags && port.floor.time > later_by(now + noticeable, spec.ingress.max_ahead))
      status.port_ahead = {spec.name, port.floor.time - now};
  }
}

}  // namespace

Time command_due(const order::State& state, std::uint32_t federate) {
  const Duration period = state.spec.federates[federate].command_period;
  const order::Member& sink = state.members[federate];
  const auto has_ended = [](const order::Input& input) { return input.known == Tag::never(); };
  if (period == Duration{} || std::ranges::all_of(sink.inputs, has_ended)) return forever;
  return later_by(std::max(sink.floor.time, last_start(state)), period);
}

void review_owed_work(const LeaderParts& parts, const SinkFeed& sinks, Totals& totals,
                      protocol::ShardStatus& status) {
  if (!status.serving) return;
  look_ahead(parts, status);
  const Review review{parts, status};
  std::vector<Owing> behind;
  for (std::uint32_t federate = 0; federate < parts.state.members.size(); ++federate) {
    if (const std::optional<Time> tag = sinks.stuck_at(federate)) {
      const bool quarantined = parts.state.members[federate].quarantined;
      if (!quarantined) status.failing_sinks.push_back(federate);
      behind.push_back(
          {federate, quarantined ? Obstacle::quarantine : Obstacle::failing_sink, *tag, true, *tag});
    } else if (const std::optional<Owing> owing = review.of(federate)) {
      behind.push_back(*owing);
    }
  }
  parts.observer.reviewed(parts.spec, status.now, behind, totals);
  parts.observer.decided(parts.spec, status.now, sinks.lateness().decisions());
}

}  // namespace tw::shard
