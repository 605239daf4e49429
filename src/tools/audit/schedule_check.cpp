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
  const std::uint32_t federate = snapshot.federate;
  const Bindings logged = std::move(federates_[federate]);
  restore(snapshot);
  const Bindings saved = std::exchange(federates_[federate], logged);
  const auto flag = [&](std::string_view what, const history::Binding& had, const history::Binding& due) {
    if (had != due)
      scene_.flag(Promise::content, "the snapshot of {} has {} {}", scene_.name(federate), what,
                  difference(had, due));
  };
  if (scene_.wiring.kind(federate) == abi::Kind::federate)
    flag("its state in", saved.current, logged.current);
  // The snapshot's first span stands for all before it, so only its last tag is compared.
  const Time first = saved.spans.size() > 1 ? std::next(saved.spans.begin())->first - Duration{1} : forever;
  for (const Spans* spans : {&saved.spans, &logged.spans}) {
    for (const auto& [from, binding] : *spans) {
      const Time tag = std::max(from, first);
      if (binding_in(saved.spans, tag) != binding_in(logged.spans, tag))
        return flag("a span with", binding_in(saved.spans, tag), binding_in(logged.spans, tag));
    }
  }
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
