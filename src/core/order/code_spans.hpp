#pragma once

// New code is for the tags from a logged time on. Earlier tags belong to the earlier code however late they
// run, so that a bill does not depend on who was silent at a deployment.
// Code and params that begin at one tag came from one file, and neither may run without the other.

#include "order/state.hpp"

namespace tw::order {

void set_spans(State& state, const history::CodeSpans& note);

/// The code that the federate's tags at that time belong to.
CodeId code_at(const State& state, std::uint32_t federate, Time time);
CodeId latest_code(const State& state, std::uint32_t federate);

/// Gives the federate's tags from that time on to `code`. Returns the note to log, if one is needed.
std::optional<history::CodeSpans> give_tags_to(State& state, std::uint32_t federate, CodeId code, Time from);

/// Gives the tags of the federate's latest code to `code` instead. Returns the note to log.
history::CodeSpans replace_latest_code(State& state, std::uint32_t federate, CodeId code);

/// For a federate that is about to be released: it gets a fix that came during the quarantine, and skips what
/// was withdrawn. After a crash it also gets the later code wherever that came without other params.
void mend_spans(State& state, std::uint32_t federate);

/// The ways to give the tags from that time on to later code that came without params, the nearest first.
std::vector<history::CodeSpans> find_fixes(const State& state, std::uint32_t federate, Time time);

/// Whether there is later code, which a release would not give that time since it came with other params.
bool keeps_earlier_code_at_release(const State& state, std::uint32_t federate, Time time, bool has_crashed);

/// For code that cannot take the federate over. Its tags go to the code before it, unless params came with
/// it.
std::optional<history::CodeSpans> take_tags_from(State& state, std::uint32_t federate, CodeId code);

/// Forgets the spans that the federate is past. Returns whether it may yet need other code than it has.
bool drop_past_spans(State& state, std::uint32_t federate);

}  // namespace tw::order
