#include "history/old_notes.hpp"

#include <set>

#include "history/compressed.hpp"
#include "tagwarden/codec.hpp"

namespace tw::history::old {

Schedule schedule_of(const Binding& current, std::span<const CodeSpan> spans,
                     std::span<const NextParams> next_params) {
  Schedule schedule{current};
  std::set<Time> starts{at_once};
  for (const CodeSpan& span : spans) starts.insert(span.until);
  for (const NextParams& next : next_params) starts.insert(next.from);
  for (const Time from : starts) {
    Binding binding = current;
    if (const auto span = std::ranges::upper_bound(spans, from, {}, &CodeSpan::until); span != spans.end())
      binding.module = span->code;
    for (const NextParams& next : next_params) {
      if (next.from <= from) binding.params = next.params;
    }
    schedule.apply({.from = from, .binding = std::move(binding)});
  }
  return schedule;
}

history::Snapshot upgraded(Snapshot snapshot) {
  const std::optional<OwnSettings>& own = snapshot.settings;
  return {
      .federate = snapshot.federate,
      .floor = snapshot.floor,
      .maxwait = snapshot.maxwait,
      .ended = snapshot.ended,
      .open_tag = snapshot.open_tag,
      .next_ticks = std::move(snapshot.next_ticks),
      .actions = std::move(snapshot.actions),
      .inputs = std::move(snapshot.inputs),
      .state_version = snapshot.state_version,
      .state = std::move(snapshot.state),
      .spun = snapshot.spun,
      .schedule = own ? schedule_of({snapshot.code, own->params}, snapshot.code_spans, own->next)
                      : schedule_of({snapshot.code}, snapshot.code_spans, {}),
      .beat = snapshot.beat,
      .tenure = std::move(snapshot.tenure),
      .settings = own ? std::optional{history::OwnSettings{own->maxwait, own->latest_start}} : std::nullopt,
      .missed = snapshot.missed};
}

history::NewSettings upgraded(const NewSettings& settings) {
  return {settings.federate, settings.version, settings.maxwait, settings.latest_start,
          settings.in_use_since};
}

history::SettingsHold upgraded(SettingsHold hold) {
  return {hold.proposal, hold.from, std::move(hold.federates)};
}

history::SharedSettings upgraded(SharedSettings shared) {
  return {.replay_window = shared.replay_window,
          .quota_bytes = shared.quota_bytes,
          .budgets = std::move(shared.budgets),
          .planned_waits = std::move(shared.planned_waits),
          .least_window = shared.least_window,
          .incidents = shared.incidents,
          .black_box = std::move(shared.black_box),
          .modules = std::move(shared.code.types)};
}

history::EditionPart upgraded(const EditionPart& part) {
  std::vector<history::NewSettings> all;
  for (const NewSettings& settings : from_bytes<std::vector<NewSettings>>(expand(part.packed))) {
    all.emplace_back(upgraded(settings)).stretches = {
        {settings.version, settings.from, forever, Binding{unknown_code, settings.params}}};
  }
  return {part.shard, compress(to_bytes(all))};
}

}  // namespace tw::history::old
