#include "audit/schedule_check.hpp"

namespace tw::audit {
namespace {

std::string difference(const history::Binding& had, const history::Binding& due) {
  if (had.module == due.module) return "other params than its log gives";
  return fmt::format("the module {}, where its log gives {}", code_name(had.module), code_name(due.module));
}

}  // namespace

ScheduleCheck::ScheduleCheck(Scene& scene)
    : scene_(scene), federates_(scene.wiring.federates()), right_until_(federates_.size(), Time::min()) {}

void ScheduleCheck::restore(const history::Snapshot& snapshot) {
  const history::Schedule& schedule = snapshot.schedule;
  Bindings& own = federates_[snapshot.federate] = {schedule.current, {{history::at_once, schedule.current}}};
  for (const history::Span& span : schedule.spans) own.spans[span.from] = span.binding;
  right_until_[snapshot.federate] = Time::min();
}

void ScheduleCheck::compare(const history::Snapshot& snapshot) {
  const history::Schedule& saved = snapshot.schedule;
  const Bindings& logged = federates_[snapshot.federate];
  const auto expect = [&](std::string_view what, const history::Binding& had, const history::Binding& due) {
    if (had == due) return;
    scene_.flag(Promise::content, "the snapshot of {} has {} {}", scene_.name(snapshot.federate), what,
                difference(had, due));
  };
  if (scene_.wiring.kind(snapshot.federate) == abi::Kind::federate)
    expect("its state in", saved.current, logged.current);
  expect("a last span with", saved.spans.empty() ? saved.current : saved.spans.back().binding,
         binding_in(logged.spans, forever));
}

void ScheduleCheck::on(const history::Rebind& rebind) {
  if (rebind.from >= rebind.until) return;
  Spans& spans = federates_[rebind.federate].spans;
  if (rebind.until != forever) spans.emplace(rebind.until, binding_in(spans, rebind.until));
  spans.erase(spans.lower_bound(rebind.from), spans.lower_bound(rebind.until));
  spans[rebind.from] = rebind.binding;
  right_until_[rebind.federate] = Time::min();
}

void ScheduleCheck::on(const history::Switch& note) {
  federates_[note.federate].current = note.binding;
  right_until_[note.federate] = Time::min();
}

void ScheduleCheck::judge(const history::Step& step) {
  const Bindings& own = federates_[step.federate];
  const auto next = own.spans.upper_bound(step.tag.time);
  right_until_[step.federate] = next == own.spans.end() ? forever : next->first;
  // A sink's step runs no code, and its deliveries are not logged.
  if (scene_.wiring.kind(step.federate) != abi::Kind::federate) return;
  const history::Binding& due = std::prev(next)->second;
  if (own.current == due) return;
  scene_.flag(Promise::content, "{} processed {} with {}", scene_.name(step.federate), to_text(step.tag),
              difference(own.current, due));
}

}  // namespace tw::audit
