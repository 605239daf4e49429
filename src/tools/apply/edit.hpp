#pragma once

// How a federation file differs from the settings in force. It does no I/O.

#include <map>
#include <set>
#include <string>
#include <vector>

#include "history/settings.hpp"
#include "model/plan.hpp"

namespace tw::apply {

/// One value, in words.
struct Difference {
  std::string name;     // The federate's, "retention" or "budget.NAME".
  std::string setting;  // "maxwait", "params.margin_mm"
  std::string before;
  std::string after;
  bool at_common_tag = false;
};

class Edit {
 public:
  /// `stored` is the running plan, and `wanted` the same with the file's live settings. The federates that
  /// `backlog` names do all the work that they have left with the file's params and the code in force. It
  /// ends any trial. Throws Error.
  Edit(const Plan& stored, const history::Edition& in_force, const Plan& wanted,
       const std::vector<std::string>& backlog = {});

  [[nodiscard]] const std::vector<Difference>& differences() const { return differences_; }
  [[nodiscard]] std::uint64_t based_on() const { return based_on_; }
  /// The federates with new params.
  [[nodiscard]] const std::vector<FederateId>& renewed() const { return renewed_; }
  /// The stages of billing with new params or code, by their places in their shards. They change at one tag.
  [[nodiscard]] const std::map<ShardId, std::vector<std::uint32_t>>& common() const { return common_; }
  /// Those that it concerns, and those whose federates an earlier edit has changed.
  [[nodiscard]] const std::vector<ShardId>& shards() const { return shards_; }
  /// Those that would apply new params to what earlier stages still bill by their earlier params or code.
  [[nodiscard]] std::vector<FederateId> sinks_ahead_of_billing(
      const Plan& stored, const std::vector<FederateId>& with_new_code) const;
  /// One of the `senders` that `backlog` does not name, and a federate after it with new params at a common
  /// tag.
  [[nodiscard]] std::optional<std::pair<FederateId, FederateId>> find_stage_behind(
      const Plan& stored, const std::vector<FederateId>& senders) const;

  /// Has it bring that code too. Those of the `changing` federates that are stages of billing get it at
  /// one tag.
  void set_code(const Plan& stored, history::AppliedCode code, const std::vector<FederateId>& changing);
  /// It is the way back from the version that it is based on.
  void withdraw() { withdraws_ = true; }
  [[nodiscard]] bool withdraws() const { return withdraws_; }
  [[nodiscard]] bool changes_anything() const { return !differences_.empty() || sets_code_; }

  /// The next version, with `from` as the common tag. Throws Error if it is too large.
  [[nodiscard]] history::Edition edition(std::uint64_t author, Time from) const;

 private:
  void compare(const ShardSpec& shard, history::NewSettings now, const FederateSpec& wanted,
               bool takes_common_tags, bool takes_backlog);

  void compare(const Plan& wanted, const history::SharedSettings& before);

  std::uint64_t based_on_;
  Time last_common_tag_;
  history::SharedSettings shared_;
  std::vector<ShardId> shards_;
  std::map<ShardId, std::map<std::uint32_t, history::NewSettings>> settings_;
  std::map<ShardId, std::vector<std::uint32_t>> common_;
  std::map<ShardId, std::vector<std::uint32_t>> common_params_;
  std::vector<bool> takes_backlog_;
  std::vector<bool> takes_common_tags_;
  bool sets_code_ = false;
  bool withdraws_ = false;
  std::vector<FederateId> renewed_;
  std::set<FederateId> renewed_sinks_;  // But for those that `backlog` names.
  std::vector<Difference> differences_;
};

/// Makes an instance of each federate with new params. Returns why the first of each type failed.
std::vector<std::string> try_params(const Edit& edit, const Plan& wanted, const abi::Catalog& code);

/// One line for all the members of a bank that have the same difference.
std::vector<std::string> summarize(const std::vector<Difference>& differences);

}  // namespace tw::apply
