#include "history/schedule.hpp"

#include <algorithm>

namespace tw::history {
namespace {

void tidy(Schedule& schedule) {
  std::vector<Span>& spans = schedule.spans;
  spans.erase(std::ranges::unique(spans, {}, &Span::binding).begin(), spans.end());
  if (spans.size() == 1 && spans.front().binding == schedule.current) spans.clear();
}

}  // namespace

const Binding& Schedule::at(Time tag) const {
  if (spans.empty()) return current;
  return std::prev(std::ranges::upper_bound(std::next(spans.begin()), spans.end(), tag, {}, &Span::from))
      ->binding;
}

std::vector<Span> Schedule::all() const {
  return spans.empty() ? std::vector{Span{at_once, current}} : spans;
}

std::vector<Rebind> Schedule::as_rebinds(std::uint32_t federate) const {
  std::vector<Rebind> rebinds;
  for (Span& span : all()) {
    if (!rebinds.empty()) rebinds.back().until = span.from;
    rebinds.push_back({federate, span.from, forever, std::move(span.binding)});
  }
  return rebinds;
}

void Schedule::apply(const Rebind& note) {
  if (note.from >= note.until) return;
  if (note.is_mend || note.until == forever) is_mended = note.is_mend;
  spans = all();
  Span rest{note.until, at(note.until)};
  std::erase_if(spans, [&](const Span& span) { return note.from <= span.from && span.from <= note.until; });
  const auto added =
      spans.insert(std::ranges::upper_bound(spans, note.from, {}, &Span::from), {note.from, note.binding});
  if (note.until != forever) spans.insert(std::next(added), std::move(rest));
  tidy(*this);
}

void Schedule::switch_to(const Binding& binding) {
  if (binding == current) return;
  if (spans.empty()) spans = all();
  current = binding;
  tidy(*this);
}

void Schedule::drop_before(Time tag) {
  if (spans.empty()) return;
  spans.erase(spans.begin(), std::prev(std::ranges::upper_bound(std::next(spans.begin()), spans.end(), tag,
                                                                {}, &Span::from)));
  spans.front().from = at_once;
  tidy(*this);
}

}  // namespace tw::history
