#pragma once

#include <map>
#include <set>

#include "order/code.hpp"
#include "shard/lead/lease_bound.hpp"
#include "shard/recover/code_roll.hpp"

namespace tw::shard {

/// Code that a copy with this replayed state does not have, and cannot lead without. `at_end` of the log,
/// that includes the code for steps that were lost under a lease.
std::optional<CodeId> lacking_code(const order::State& state, const Tables& tables, bool at_end);

/// For a leader's first batch, before any federate makes a step. Afterwards each has an instance of code that
/// the log names, or is broken or in quarantine. Those that get the own code here get it for their tags since
/// the process `started`.
void settle_code(order::State& state, Tables& tables, Time started, history::Writer& batch);

/// Moves a leader's C++ federates from the code that the log names to this process's own. That waits until
/// the other copies have it too, and until the federate is past any step that may have been let out and lost.
/// Any federate goes back to earlier code for the tags that belong to that.
class CodeKeeper {
 public:
  CodeKeeper(const LeaderParts& parts, order::State& state, order::Engine& engine,
             std::map<std::uint32_t, Index>& moved_at, LeaseBound& lease, const CodeRoll& roll);

  /// Returns when to call it again.
  Duration poll(Duration now);
  /// The code of the federates that are not in quarantine. `only_needed`: by another copy, to take over.
  [[nodiscard]] std::vector<CodeId> running(bool only_needed) const;
  /// The earlier code that a federate may still get work for, and would wait for.
  [[nodiscard]] std::vector<CodeId> of_backlogs() const;
  /// A federate that is about to move, or whose state since then is not committed. A disk that was replaced
  /// now would lack the code to replay it.
  [[nodiscard]] std::optional<std::uint32_t> moving() const;
  /// Why the own code could not take some federate over. It keeps the code that it has.
  [[nodiscard]] const std::string& refusal() const { return refusal_; }
  /// Code that a federate waits for, since its next tag belongs to that.
  [[nodiscard]] std::optional<CodeId> awaited() const;
  /// For each of the shard's types, the code that its federates are to have, apart from a trial.
  [[nodiscard]] std::vector<CodeId> wanted() const;

  /// If the node lacks any of that code, it is `awaited` until the next call.
  bool can_take(const history::AppliedCode& code);
  /// The caller logs it. The federates that hold for it get it from the common tag. The `renewed` have got
  /// new settings at once, and so get it at once too.
  void take(const history::AppliedCode& code, const std::optional<history::SettingsHold>& hold,
            const std::set<std::uint32_t>& renewed);
  /// For a federate that gets other params at once. They were written for the latest code, and no earlier.
  void give_backlog_to_latest(std::uint32_t federate);

 private:
  void take_back_trial(const order::Applied& before);
  void find_those_behind();
  /// `apply` has brought its code to every node that it could reach, and the others fetch it.
  [[nodiscard]] bool may_move(std::uint32_t federate) const;
  void give_tags_to(std::uint32_t federate, CodeId code, Time from);
  void give_later_tags_to_own(std::uint32_t federate);
  void look_for_fix(std::uint32_t federate, Tag tag);
  void prepare(std::uint32_t federate, Tag tag);
  void move(std::uint32_t federate, CodeId code);
  void log_move(const order::Handover& handover);
  [[nodiscard]] bool would_wait_for_code(std::uint32_t federate) const;
  void do_without(std::uint32_t federate, CodeId code);

  LeaderParts parts_;
  order::State& state_;
  order::Engine& engine_;
  std::map<std::uint32_t, Index>& moved_at_;
  LeaseBound& lease_;
  const CodeRoll& roll_;
  std::map<std::uint32_t, Duration> behind_;  // Those with other code than the own, and when they may move.
  std::map<std::uint32_t, CodeId> awaited_;
  std::map<std::uint32_t, history::CodeSpans> before_trial_;  // Of backlogs that a trial has taken.
  Time after_stop_;
  bool agreed_;
  bool agreed_at_first_ = agreed_;
  std::optional<CodeId> awaited_for_settings_;
  Duration next_look_ = Duration::min();
  std::string refusal_;
};

}  // namespace tw::shard
