#pragma once

#include "history/old_notes.hpp"

namespace tw::old_formats {

/// One federate's code and params, as formats 1 to 5 kept and edited them.
class Choice {
 public:
  /// It starts with the stored plan's params, which outlive it.
  explicit Choice(const Bytes& planned) : planned_(&planned), params_(planned) {}

  [[nodiscard]] history::Binding current() const { return history::Binding::of(code_, params_, *planned_); }
  [[nodiscard]] history::Schedule schedule() const;

  void restore(const history::old::Snapshot& snapshot);
  void take(const history::old::NewSettings& settings);
  void take(const history::old::CodeSpans& note) { spans_ = note.spans; }
  void take(const history::old::NewCode& note) { code_ = note.code; }
  /// As just before a step or a tenure at that time. Returns whether any were due.
  bool take_params_due_at(Time time);
  /// It skips what `apply` has withdrawn, and gets a fix that came during the quarantine, if there was one.
  void release(const history::Quarantine* quarantine);

  [[nodiscard]] CodeId latest_code() const { return spans_.empty() ? code_ : spans_.back().code; }
  void replace_latest_code(CodeId code);

 private:
  [[nodiscard]] bool params_begin_at(Time time) const;
  void skip_withdrawn_params();
  void drop_spans_before_last_fix();

  const Bytes* planned_;
  CodeId code_ = unknown_code;
  Bytes params_;
  std::vector<history::old::CodeSpan> spans_;
  std::vector<history::old::NextParams> next_;
};

}  // namespace tw::old_formats
