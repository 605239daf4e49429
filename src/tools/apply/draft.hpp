#pragma once

// The next version of the settings, before it has a tag. It does no I/O.

#include <map>

#include "history/settings.hpp"
#include "model/plan.hpp"

namespace tw::apply {

/// How long before its tag a version is decided, unless the cluster is far or busy.
inline constexpr Duration lead_time = std::chrono::seconds{1};

class Draft {
 public:
  /// `stored` is the running plan, and outlives this. Throws DecodeError.
  Draft(const Plan& stored, const history::Edition& in_force);

  [[nodiscard]] std::uint64_t based_on() const { return based_on_; }
  [[nodiscard]] bool changes_anything() const { return changes_anything_; }
  /// Some federate gets a binding at the version's tag.
  [[nodiscard]] bool needs_tag() const { return !rebinds_.empty(); }
  [[nodiscard]] bool is_trial() const { return trial_.has_value(); }
  /// The federates of billing that it rebinds, by their places in their shards. They must agree to the tag.
  [[nodiscard]] const std::map<ShardId, std::vector<std::uint32_t>>& holders() const { return holders_; }
  /// Those that it concerns, and those whose federates an earlier version has changed.
  [[nodiscard]] std::vector<ShardId> shards() const;

  [[nodiscard]] history::NewSettings settings_of(FederateId id) const;
  history::NewSettings& alter(FederateId id);
  [[nodiscard]] const history::SharedSettings& shared() const { return shared_; }
  /// It keeps its digests.
  void share(history::SharedSettings shared, bool concerns_all);
  /// Those that no binding names are dropped again.
  void add_digests(const std::vector<CodeDigest>& digests);

  /// From the version's tag, for ever. It follows on from the federate's trial.
  void confirm(FederateId id, history::Binding binding, bool is_billing);
  /// For all the tags of a spare, which has had none.
  void bind_spare(FederateId id, history::Binding binding);
  /// From the version's tag, for that long and a lead time. It follows on from the federate's trial.
  void try_out(FederateId id, history::Binding binding, Duration length);
  /// Gives the span of each trial back to the earlier bindings. Returns how many federates had one.
  std::size_t end_trials();

  /// Throws Error if it is too large.
  [[nodiscard]] history::Edition edition(std::uint64_t author, Time from) const;

 private:
  const Plan* stored_;
  std::uint64_t based_on_;
  Time last_common_tag_;
  history::SharedSettings shared_;
  std::map<FederateId, history::NewSettings> settings_;
  std::map<FederateId, history::Binding> rebinds_;
  std::optional<Duration> trial_;  // The length of the span of the `rebinds_`.
  std::map<ShardId, std::vector<std::uint32_t>> holders_;
  bool changes_anything_ = false;
  bool concerns_all_ = false;
};

}  // namespace tw::apply
