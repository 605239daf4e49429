#include "old_formats/choice.hpp"

#include <functional>

namespace tw::old_formats {
namespace {

using history::old::CodeSpan;
using history::old::NextParams;

bool says(const history::Quarantine& quarantine, std::initializer_list<std::string_view> any) {
  return std::ranges::any_of(
      any, [&](std::string_view words) { return quarantine.reason.find(words) != std::string::npos; });
}

/// A release gave later code for such a failure at once, since no leader could try the step again first.
bool was_taken_for_lasting(const history::Quarantine& quarantine) {
  if (says(quarantine, {"time_limit", "memory", "MemoryError", "bad_alloc"})) return false;
  // Formats 1 to 3 gave the occasion only in words.
  const bool was_in_step = quarantine.occasion
                               ? quarantine.occasion == history::Occasion::other
                               : !says(quarantine, {"it failed to start: ", "it could not load its state: ",
                                                    "its state could not be saved: "});
  return !was_in_step || says(quarantine, {"it crashed", "it aborted", "it called exit"});
}

}  // namespace

history::Schedule Choice::schedule() const {
  // The plan's params must be written alike everywhere, or equal bindings would differ.
  history::Schedule schedule{current()};
  for (history::Rebind& span : history::old::schedule_of({code_, params_}, spans_, next_).as_rebinds(0)) {
    span.binding = history::Binding::of(span.binding.module, span.binding.params_or(*planned_), *planned_);
    schedule.apply(span);
  }
  return schedule;
}

void Choice::restore(const history::old::Snapshot& snapshot) {
  code_ = snapshot.code;
  spans_ = snapshot.code_spans;
  params_ = snapshot.settings ? snapshot.settings->params : *planned_;
  next_ = snapshot.settings ? snapshot.settings->next : std::vector<NextParams>{};
}

void Choice::take(const history::old::NewSettings& settings) {
  std::erase_if(next_, [&](const NextParams& next) { return next.from >= settings.from; });
  if (settings.params != (next_.empty() ? params_ : next_.back().params))
    next_.push_back({settings.from, settings.params});
}

bool Choice::take_params_due_at(Time time) {
  const auto later = std::ranges::upper_bound(next_, time, {}, &NextParams::from);
  if (later == next_.begin()) return false;
  params_ = std::move(std::prev(later)->params);
  next_.erase(next_.begin(), later);
  return true;
}

void Choice::release(const history::Quarantine* quarantine) {
  if (spans_.empty()) return;
  bool is_lasting = false;
  if (quarantine != nullptr && was_taken_for_lasting(*quarantine)) {
    const auto failed = std::ranges::upper_bound(spans_, quarantine->tag.time, {}, &CodeSpan::until);
    is_lasting = failed == spans_.end() || !failed->is_withdrawn;
  }
  skip_withdrawn_params();
  drop_spans_before_last_fix();
  std::erase_if(spans_, std::mem_fn(&CodeSpan::is_withdrawn));
  spans_.erase(std::ranges::unique(spans_, {}, &CodeSpan::until).begin(), spans_.end());
  if (is_lasting)
    std::erase_if(
        spans_, [&](const CodeSpan& span) { return span.until != forever && !params_begin_at(span.until); });
}

void Choice::replace_latest_code(CodeId code) {
  if (spans_.empty()) spans_.emplace_back();
  spans_.back().code = code;
}

bool Choice::params_begin_at(Time time) const {
  const auto found = std::ranges::find(next_, time, &NextParams::from);
  return found != next_.end() &&
         found->params != (found == next_.begin() ? params_ : std::prev(found)->params);
}

void Choice::skip_withdrawn_params() {
  for (Time begins = history::at_once; const CodeSpan& span : spans_) {
    if (span.is_withdrawn && params_begin_at(span.until)) {
      // If they do not begin there, it has the withdrawn params already.
      const Time from = params_begin_at(begins) ? begins : history::at_once;
      std::erase_if(next_,
                    [&](const NextParams& next) { return from <= next.from && next.from < span.until; });
      std::ranges::find(next_, span.until, &NextParams::from)->from = from;
    }
    begins = span.until;
  }
}

// An empty span marked the start of a fix.
void Choice::drop_spans_before_last_fix() {
  auto first = spans_.begin();
  Time begins = history::at_once;
  for (auto span = spans_.begin(); std::next(span) != spans_.end(); ++span) {
    const bool is_mark = std::exchange(begins, span->until) == span->until;
    if (is_mark && !span->is_withdrawn && !std::next(span)->is_withdrawn) first = std::next(span);
  }
  spans_.erase(spans_.begin(), first);
}

}  // namespace tw::old_formats
