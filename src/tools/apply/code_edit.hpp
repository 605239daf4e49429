#pragma once

// How a file's modules differ from the code in force. It does no I/O.

#include <set>

#include "apply/edit.hpp"

namespace tw::apply {

using CodeByType = std::map<std::string, CodeId>;

/// What the running federation says of its code.
struct RunningCode {
  std::multimap<std::string, CodeId> wanted;  // By type. Leaders that were started with other modules differ.
  std::set<CodeId> started_with;
};

class CodeEdit {
 public:
  CodeEdit(const Plan& stored, const history::AppliedCode& in_force, const RunningCode& running,
           const CodeByType& wanted);

  [[nodiscard]] bool empty() const { return replacements_.empty(); }
  /// Each new module, with one that it replaces.
  [[nodiscard]] const std::map<CodeId, CodeId>& replacements() const { return replacements_; }
  /// The federates and sinks that get other code.
  [[nodiscard]] const std::vector<FederateId>& changing() const { return changing_; }

  [[nodiscard]] const history::AppliedCode& before() const { return before_; }
  [[nodiscard]] const history::AppliedCode& after() const { return after_; }
  /// A few members of each type have the new code. None of them is a stage of billing, whose
  /// results must change at one tag.
  [[nodiscard]] history::AppliedCode trial(Duration lasts) const;
  /// A few members of each type, of those that get it at a common tag.
  [[nodiscard]] const std::vector<FederateId>& later_witnesses() const { return later_witnesses_; }

 private:
  history::AppliedCode before_;
  history::AppliedCode after_;
  std::vector<FederateId> changing_;
  std::vector<FederateId> tried_on_;
  std::vector<FederateId> later_witnesses_;
  std::map<CodeId, CodeId> replacements_;
};

}  // namespace tw::apply
