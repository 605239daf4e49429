#pragma once

// How a federation file differs from what is in force. It does no I/O.

#include <set>
#include <string>
#include <vector>

#include "apply/draft.hpp"
#include "apply/in_force.hpp"

namespace tw::apply {

/// One value, in words.
struct Difference {
  std::string name;     // The federate's, "retention" or "budget.NAME".
  std::string setting;  // "maxwait", "params.margin_mm"
  std::string before;
  std::string after;
  bool at_common_tag = false;
};

/// A file's modules. A type that is not among them keeps what it has.
struct Code {
  std::vector<TypeCode> modules;
  std::vector<CodeDigest> digests;
};

class Edit {
 public:
  /// `stored` is the running plan, and outlives this. `wanted` is the same with the file's live settings.
  /// Throws Error.
  Edit(const Plan& stored, const InForce& in_force, const Plan& wanted, Code code = {});

  /// All but those of modules.
  [[nodiscard]] const std::vector<Difference>& differences() const { return differences_; }
  /// Each new module, after one that it replaces.
  [[nodiscard]] const std::set<std::pair<CodeId, CodeId>>& replacements() const { return replacements_; }
  /// The federates with another module or other params, devices too. Sorted.
  [[nodiscard]] const std::vector<FederateId>& altered() const { return altered_; }
  /// Those of them that have a schedule and get another module. Sorted.
  [[nodiscard]] const std::vector<FederateId>& with_new_code() const { return with_new_code_; }
  /// Those of them that are in use and outside billing, if any such gets another module. Sorted.
  [[nodiscard]] const std::vector<FederateId>& triable() const { return triable_; }
  [[nodiscard]] const history::Edition& in_force() const { return in_force_; }

  // The versions that can follow. On the one in force they first end an earlier apply's trial, and on a later
  // one, which this edit has made, they go on from its own.
  [[nodiscard]] Draft trial(const history::Edition& last, const std::vector<FederateId>& members,
                            Duration length) const;
  [[nodiscard]] Draft confirmation(const history::Edition& last) const;
  [[nodiscard]] Draft confirmation() const { return confirmation(in_force_); }
  [[nodiscard]] Draft way_back(const history::Edition& last) const;

 private:
  /// What is new for one federate.
  struct Change {
    Maxwait maxwait;
    Duration latest_start{};
    bool begins = false;
    std::optional<history::Binding> binding;
  };

  void compare(const Plan& wanted, const history::SharedSettings& before);
  void compare(const history::NewSettings& now, const history::Binding& binding, const FederateSpec& wanted);
  [[nodiscard]] Draft draft_on(const history::Edition& last) const;

  const Plan* stored_;
  history::Edition in_force_;
  Code code_;
  std::vector<bool> billing_;
  history::SharedSettings shared_;
  bool concerns_all_ = false;
  std::map<FederateId, Change> changes_;
  std::vector<FederateId> altered_;
  std::vector<FederateId> with_new_code_;
  std::vector<FederateId> triable_;
  std::set<std::pair<CodeId, CodeId>> replacements_;
  std::vector<Difference> differences_;
};

/// Makes an instance of each federate that is altered. Returns why the first of each type failed.
std::vector<std::string> try_params(const Edit& edit, const Plan& wanted, const abi::Catalog& code);

/// Why the new code could not take the states over, or the earlier code could not take them back from a
/// trial.
std::vector<std::string> find_unfit_states(const Edit& edit, const Plan& stored, const InForce& in_force,
                                           const abi::Catalog& code, bool has_trials);

/// One line for all the members of a bank that have the same difference.
std::vector<std::string> summarize(const std::vector<Difference>& differences);

}  // namespace tw::apply
