#include "model/judge.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "base/text.hpp"
#include "model/reference.hpp"
#include "tagwarden/codec.hpp"

namespace tw::sequential {
namespace {

using tw::to_text;

constexpr Duration hold_tolerance = std::chrono::milliseconds{5};

std::uint32_t position_of(const std::vector<Source>& sources, const Turn::Input& input) {
  const auto found = std::ranges::find_if(sources, [&](const Source& source) {
    return source.wire.input == input.port && source.slot == input.slot;
  });
  if (found == sources.end()) throw Error("there is no input in{}[{}]", input.port, input.slot);
  return static_cast<std::uint32_t>(found - sources.begin());
}

Choices choices_in(const Observed& seen, const std::vector<Source>& sources) {
  Choices choices{.published = seen.published, .tardy = seen.left_waiting, .stamps = seen.stamps};
  for (const Observed::Tardy& tardy : seen.tardies) choices.tardy.insert(tardy.message);
  for (const Turn& turn : seen.turns) {
    for (const Turn::Input& input : turn.inputs) {
      if (input.timed_out) choices.timed_out.emplace(position_of(sources, input), turn.tag);
    }
  }
  return choices;
}

/// The checks on one federate.
struct Hearing {
  const FederateDecl& federate;
  const abi::TypeInfo& type;
  std::vector<Source> sources;
  const Observed& seen;
  const Choices& choices;
  const Expected& expected;

  void demand(bool holds, Tag tag, std::string_view fault) const {
    if (!holds) throw Error("{} at {}: {}", federate.name, to_text(tag), fault);
  }

  /// The place of the first turn that is wrong, missing or extra.
  [[nodiscard]] std::optional<std::size_t> first_difference() const {
    const auto [ours, theirs] =
        std::ranges::mismatch(seen.turns, expected.turns, {}, to_bytes<Turn>, to_bytes<Turn>);
    if (ours == seen.turns.end() && theirs == expected.turns.end()) return std::nullopt;
    return ours - seen.turns.begin();
  }

  [[nodiscard]] bool timed_out_before(std::uint64_t order, InputAt place) const {
    return std::ranges::any_of(seen.timeouts, [&](const Observed::Timeout& timeout) {
      return timeout.moment.order < order && timeout.input == place.first && timeout.from <= place.second &&
             place.second < timeout.until;
    });
  }

  void check_timeouts() const {
    for (const Observed::Timeout& timeout : seen.timeouts) {
      const Duration wait = std::min(timeout.maxwait, sources[timeout.input].wire.absent_after);
      // A replier that is still silent does not hold up the next request.
      const bool at_once = sources[timeout.input].reply && timeout.until == timeout.event &&
                           wait != forever &&
                           std::ranges::any_of(seen.timeouts, [&](const Observed::Timeout& last) {
                             return last.input == timeout.input && last.until == timeout.from;
                           });
      demand(timeout.moment.time >= later_by(timeout.event.time, at_once ? Duration{} : wait), timeout.event,
             "it timed out early");
      demand(timeout.until <= timeout.event.next(), timeout.event, "it closed an input past the tag it held");
      // A tick that it held is dropped if an earlier event then ends its stream.
      demand(timeout.event > expected.last_tick ||
                 std::ranges::binary_search(seen.turns, timeout.event, {}, &Turn::tag),
             timeout.event, "it timed out with no event");
    }
  }

  void check_presence(const Turn& turn, const Observed::Step& step) const {
    for (std::uint32_t input = 0; input < sources.size(); ++input) {
      if (sources[input].reply != turn.second_phase || type.kind == abi::Kind::sink) continue;
      const InputAt place{input, turn.tag};
      const bool shown = choices.timed_out.contains(place);
      demand(shown == timed_out_before(step.moment.order, place), turn.tag,
             "the timeouts that it was shown are not the recorded ones");
      demand(shown || !choices.tardy.contains(place), turn.tag,
             "an input was 'known absent', but had a message");
    }
  }

  /// When the first of the tag's events was there.
  [[nodiscard]] Time available(const Turn& turn) const {
    Time first = (turn.fired.timers | turn.fired.actions) != 0 ? turn.tag.time : forever;
    for (std::uint32_t input = 0; input < sources.size(); ++input) {
      const auto arrival = seen.arrivals.find({input, turn.tag});
      if (arrival != seen.arrivals.end() && !choices.tardy.contains(arrival->first))
        first = std::min(first, arrival->second.time);
    }
    return first;
  }

  /// P3. The engine's work takes no time here, so only a pause or restart excuses any lateness at all.
  void check_timing(const Turn& turn, const Observed::Step& step, Time previous_turn) const {
    const Time time = step.moment.time;
    demand(time >= turn.tag.time, turn.tag, "it ran before its clock reached the tag");
    const Duration maxwait = shifted(turn.maxwait, step.shift);
    Duration wait{};
    for (const Source& source : sources) wait = std::max(wait, std::min(maxwait, source.wire.absent_after));
    const Time able = std::max(available(turn), previous_turn);
    demand(time <= std::max(able, later_by(std::max(turn.tag.time, step.back_since), wait)), turn.tag,
           "it held the tag past its maxwait");
    const Time due = std::max(able, later_by(turn.tag.time, maxwait));
    demand(step.overrun_recorded || time <= later_by(due, hold_tolerance), turn.tag,
           "an overrun is not recorded");
  }

  void check_turns() const {
    demand(seen.steps.size() == seen.turns.size(), {}, "its logged steps are not its turns");
    for (std::size_t turn = 0; turn < seen.turns.size(); ++turn) {
      check_presence(seen.turns[turn], seen.steps[turn]);
      check_timing(seen.turns[turn], seen.steps[turn],
                   turn == 0 ? Time::min() : seen.steps[turn - 1].moment.time);
    }
  }

  [[nodiscard]] bool is_handled(std::uint32_t input) const {
    return type.kind == abi::Kind::sink ||
           std::ranges::any_of(type.reactions, [&](const abi::ReactionInfo& reaction) {
             return (reaction.tardy_inputs & abi::bit(sources[input].wire.input)) != 0;
           });
  }

  /// P2 and P4. The reference has used each message that is not tardy, and none that is.
  void check_tardies() const {
    demand(choices.tardy.size() == seen.tardies.size() + seen.left_waiting.size(), {},
           "a message was tardy twice");
    for (const InputAt& message : choices.tardy) {
      demand(expected.sent_to_it.contains(message), message.second, "a tardy message was never sent");
      demand(timed_out_before(seen.arrivals.at(message).order, message), message.second,
             "a message is tardy, but came while its input was open");
    }
    std::vector<Observed::HandlerCall> calls;
    for (const Observed::Tardy& tardy : seen.tardies) {
      const auto [input, tag] = tardy.message;
      demand(tardy.delivered >= tag, tag, "a tardy message is ahead of its receiver");
      if (!is_handled(input)) continue;
      calls.push_back(
          {{sources[input].wire.input, sources[input].slot, false, expected.sent_to_it.at(tardy.message)},
           tag,
           tardy.delivered});
    }
    for (const auto& [message, arrival] : seen.arrivals) {
      demand(choices.tardy.contains(message) || !timed_out_before(arrival.order, message), message.second,
             "a message came after its input was closed, and is not tardy");
    }

    std::vector<Observed::HandlerCall> made = seen.handler_calls;
    std::vector<Turn::Action> scheduled;
    for (Observed::HandlerCall& call : made)
      std::ranges::move(std::exchange(call.scheduled, {}), std::back_inserter(scheduled));
    demand(to_bytes(made) == to_bytes(calls), {}, "its handler did not get each tardy message once");
    demand(std::ranges::equal(scheduled, seen.stamps, {}, to_bytes<Turn::Action>,
                              [](const Stamp& stamp) { return to_bytes(stamp.action); }),
           {}, "the stamped actions are not those that its handler scheduled");
    check_stamp_tags();
  }

  void check_stamp_tags() const {
    std::set<Tag> taken;
    auto stamp = seen.stamps.begin();
    for (const Observed::HandlerCall& call : seen.handler_calls) {
      if (call.scheduled.empty()) continue;
      const Tag tag = stamp->tag;
      demand(taken.insert(tag).second, tag, "the actions of two tardy messages share a tag");
      for (const auto end = stamp + std::ssize(call.scheduled); stamp != end; ++stamp)
        demand(stamp->tag == tag, tag, "the actions of one tardy message have different tags");
    }
  }
};

/// P1, and liveness. One wrong turn spoils all after it, so the earliest of each federate is shown.
void compare_turns(const std::vector<Hearing>& hearings) {
  std::string differences;
  for (const Hearing& hearing : hearings) {
    const std::optional<std::size_t> place = hearing.first_difference();
    if (!place) continue;
    const auto text = [&](const std::vector<Turn>& turns) {
      return *place < turns.size() ? to_text(turns[*place]) : "nothing";
    };
    differences += fmt::format("\n{}, turn {}\n  engine:    {}\n  reference: {}", hearing.federate.name,
                               *place, text(hearing.seen.turns), text(hearing.expected.turns));
  }
  if (!differences.empty()) throw Error("turns differ:{}", differences);
}

}  // namespace

void judge(const Federation& federation, const abi::Catalog& catalog, const Trace& trace, Tag last) {
  std::vector<Choices> choices;
  choices.reserve(trace.size());
  for (FederateId id = 0; id < trace.size(); ++id)
    choices.push_back(choices_in(trace[id], sources_of(federation, id)));
  const std::vector<Expected> expected = run_reference(federation, catalog, choices, last);

  std::vector<Hearing> hearings;
  for (FederateId id = 0; id < trace.size(); ++id) {
    const FederateDecl& federate = federation.federates[id];
    hearings.push_back({federate, federation.types[federate.type], sources_of(federation, id), trace[id],
                        choices[id], expected[id]});
  }
  compare_turns(hearings);
  for (const Hearing& hearing : hearings) {
    hearing.check_timeouts();
    hearing.check_turns();
    hearing.check_tardies();
  }
}

}  // namespace tw::sequential
