#include "order/code_spans.hpp"

namespace tw::order {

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
  // What failed must not run again.
  const bool is_mended = member.quarantined || state.released.contains(federate);
  if (!is_mended && from != history::at_once && latest_code(state, federate) == code) return std::nullopt;
  if (!is_mended && state.made_by[federate] != unknown_code && member.floor.time < from) {
    note.spans = has_spans ? found->second : std::vector<history::CodeSpan>{{state.made_by[federate]}};
    const auto last = std::ranges::lower_bound(note.spans, from, {}, &history::CodeSpan::until);
    last->until = from;
    note.spans.erase(std::next(last), note.spans.end());
  } else if (!has_spans && state.made_by[federate] == code) {
    return std::nullopt;
  }
  note.spans.push_back({code});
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
