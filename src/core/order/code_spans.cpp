#include "order/code_spans.hpp"

#include "order/occasion.hpp"

namespace tw::order {
namespace {

bool params_begin_at(const State& state, std::uint32_t federate, Time time) {
  const std::unique_ptr<history::OwnSettings>& own = state.own_settings[federate];
  if (!own) return false;
  const auto found = std::ranges::find(own->next, time, &history::NextParams::from);
  // The way back changes nothing once the params that it withdrew are skipped.
  return found != own->next.end() &&
         found->params != (found == own->next.begin() ? own->params : std::prev(found)->params);
}

/// A fix is code that came alone during a quarantine, and an empty span marks its start. The earlier spans
/// are kept until the release, since the fix may yet be withdrawn.
void drop_spans_before_last_fix(std::vector<history::CodeSpan>& spans) {
  auto first = spans.begin();
  Time begins = history::at_once;
  for (auto span = spans.begin(); std::next(span) != spans.end(); ++span) {
    const bool is_mark = std::exchange(begins, span->until) == span->until;
    if (is_mark && !span->is_withdrawn && !std::next(span)->is_withdrawn) first = std::next(span);
  }
  spans.erase(spans.begin(), first);
}

void join_spans_with_same_params(const State& state, std::uint32_t federate,
                                 std::vector<history::CodeSpan>& spans) {
  std::erase_if(spans, [&](const history::CodeSpan& span) {
    return span.until != forever && !params_begin_at(state, federate, span.until);
  });
}

/// The failure that its code may repeat. Null if the host may be to blame, or the code is withdrawn.
const history::Quarantine* failure_of_code(const State& state, std::uint32_t federate,
                                           const std::vector<history::CodeSpan>& spans) {
  const auto failure = state.quarantined.find(federate);
  if (failure == state.quarantined.end() || may_come_from_host(failure->second)) return nullptr;
  const auto span = std::ranges::upper_bound(spans, failure->second.tag.time, {}, &history::CodeSpan::until);
  return span != spans.end() && span->is_withdrawn ? nullptr : &failure->second;
}

}  // namespace

void set_spans(State& state, const history::CodeSpans& note) {
  state.code_spans.erase(note.federate);
  if (!note.spans.empty()) state.code_spans[note.federate] = note.spans;
}

CodeId code_at(const State& state, std::uint32_t federate, Time time) {
  const auto found = state.code_spans.find(federate);
  if (found == state.code_spans.end()) return state.made_by[federate];
  const std::vector<history::CodeSpan>& spans = found->second;
  for (const history::CodeSpan& span : spans) {
    if (time < span.until && std::ranges::count(state.codes->stood_in_for(), span.code) == 0)
      return span.code;
  }
  return spans.back().code;
}

CodeId latest_code(const State& state, std::uint32_t federate) { return code_at(state, federate, forever); }

std::optional<history::CodeSpans> give_tags_to(State& state, std::uint32_t federate, CodeId code, Time from) {
  const Member& member = state.members[federate];
  const auto found = state.code_spans.find(federate);
  const bool has_spans = found != state.code_spans.end();
  history::CodeSpans note{federate};
  if (from != history::at_once && latest_code(state, federate) == code) return std::nullopt;
  if (state.made_by[federate] != unknown_code && member.floor.time < from) {
    note.spans = has_spans ? found->second : std::vector<history::CodeSpan>{{state.made_by[federate]}};
    const auto last = std::ranges::lower_bound(note.spans, from, {}, &history::CodeSpan::until);
    last->until = from;
    note.spans.erase(std::next(last), note.spans.end());
    const bool is_fix = member.quarantined && !params_begin_at(state, federate, from);
    if (is_fix) note.spans.push_back({code, from});
  } else if (!has_spans && state.made_by[federate] == code) {
    return std::nullopt;
  }
  note.spans.push_back({code});
  // What failed must not run again.
  if (state.released.contains(federate)) join_spans_with_same_params(state, federate, note.spans);
  set_spans(state, note);
  return note;
}

history::CodeSpans replace_latest_code(State& state, std::uint32_t federate, CodeId code) {
  const auto found = state.code_spans.find(federate);
  history::CodeSpans note{federate, {{}}};
  if (found != state.code_spans.end()) note.spans = found->second;
  note.spans.back().code = code;
  set_spans(state, note);
  return note;
}

void mend_spans(State& state, std::uint32_t federate) {
  state.retries.erase(federate);
  const auto found = state.code_spans.find(federate);
  if (found == state.code_spans.end()) return;
  std::vector<history::CodeSpan>& spans = found->second;
  const history::Quarantine* failure = failure_of_code(state, federate, spans);
  for (Time begins = history::at_once; const history::CodeSpan& span : spans) {
    if (span.is_withdrawn && params_begin_at(state, federate, span.until)) {
      // If they do not begin there, it has the withdrawn params already.
      const Time from = params_begin_at(state, federate, begins) ? begins : history::at_once;
      std::vector<history::NextParams>& next = state.own_settings[federate]->next;
      std::erase_if(next, [&](const auto& each) { return from <= each.from && each.from < span.until; });
      std::ranges::find(next, span.until, &history::NextParams::from)->from = from;
    }
    begins = span.until;
  }
  drop_spans_before_last_fix(spans);
  std::erase_if(spans, std::mem_fn(&history::CodeSpan::is_withdrawn));
  // The mark of a fix that was withdrawn must not pass for one at the next release.
  spans.erase(std::ranges::unique(spans, {}, &history::CodeSpan::until).begin(), spans.end());
  // A crash cannot be rehearsed, so it counts as lasting wherever the params stay.
  if (failure != nullptr && !was_thrown_in_step(*failure))
    join_spans_with_same_params(state, federate, spans);
  if (failure != nullptr) state.retries[federate] = failure->tag;
  if (spans.size() == 1) state.code_spans.erase(found);
}

std::vector<history::CodeSpans> find_fixes(const State& state, std::uint32_t federate, Time time) {
  const auto found = state.code_spans.find(federate);
  if (found == state.code_spans.end()) return {};
  const std::vector<history::CodeSpan>& spans = found->second;
  std::vector<history::CodeSpans> fixes;
  auto earlier = std::ranges::upper_bound(spans, time, {}, &history::CodeSpan::until);
  for (; earlier != spans.end() && std::next(earlier) != spans.end(); ++earlier) {
    const auto span = std::next(earlier);
    if (span->code != earlier->code && !params_begin_at(state, federate, earlier->until))
      fixes.push_back({federate, {span, spans.end()}});
  }
  return fixes;
}

bool keeps_earlier_code_at_release(const State& state, std::uint32_t federate, Time time, bool has_crashed) {
  const auto found = state.code_spans.find(federate);
  if (found == state.code_spans.end() || state.made_by[federate] == found->second.back().code) return false;
  const std::ranges::subrange earlier{
      std::ranges::upper_bound(found->second.begin(), std::prev(found->second.end()), time, {},
                               &history::CodeSpan::until),
      std::prev(found->second.end())};
  const auto ends_with_params = [&](const history::CodeSpan& span) {
    return !span.is_withdrawn && params_begin_at(state, federate, span.until);
  };
  return !earlier.empty() &&
         (has_crashed ? ends_with_params(earlier.front()) : std::ranges::all_of(earlier, ends_with_params));
}

std::optional<history::CodeSpans> take_tags_from(State& state, std::uint32_t federate, CodeId code) {
  const auto found = state.code_spans.find(federate);
  if (found == state.code_spans.end()) return std::nullopt;
  history::CodeSpans note{federate};
  for (Time end = history::at_once; history::CodeSpan span : found->second) {
    const Time begins = std::exchange(end, span.until);
    if (span.code != code || params_begin_at(state, federate, begins)) {
      note.spans.push_back(span);
    } else if (note.spans.empty()) {
      note.spans.push_back({state.made_by[federate], span.until});
    } else {
      note.spans.back().until = span.until;
    }
  }
  note.spans.back().is_withdrawn = false;  // A release must leave it some code.
  set_spans(state, note);
  return note;
}

bool drop_past_spans(State& state, std::uint32_t federate) {
  const auto found = state.code_spans.find(federate);
  if (found == state.code_spans.end()) return false;
  std::vector<history::CodeSpan>& spans = found->second;
  const Time floor = state.members[federate].floor.time;
  while (spans.size() > 1 && spans.front().until <= floor) spans.erase(spans.begin());
  if (spans.size() > 1 || spans.front().code != state.made_by[federate]) return true;
  state.code_spans.erase(found);
  return false;
}

}  // namespace tw::order
