#pragma once

// The stored plan never changes within a generation. What `tagwarden apply` changes is logged, as differences
// from that plan. The shard that decides stops keeps the wanted version, and each shard takes up its part.

#include <optional>
#include <vector>

#include "base/code_id.hpp"
#include "base/ids.hpp"
#include "model/federation.hpp"
#include "model/timing.hpp"
#include "tagwarden/bytes.hpp"

namespace tw::history {

/// The `from` of params that hold from a federate's next tag, whichever that is.
inline constexpr Time at_once = Time::min();

/// A federate has this maxwait from here on, and these params for its tags at or after `from`. Logging one
/// again changes nothing.
struct NewSettings {
  std::uint32_t federate = 0;
  std::uint64_t version = 0;  // The last that changed any of this.
  Maxwait maxwait;
  Bytes params;
  Time from = at_once;
  Duration latest_start{};         // As in its FederateSpec. It follows the budgets and maxwaits after it.
  std::uint64_t in_use_since = 0;  // The version that has put a spare in use.
};

struct NextParams {
  Time from{};
  Bytes params;
};

/// What a federate has in place of the plan's settings.
struct OwnSettings {
  Maxwait maxwait;
  Bytes params;
  std::vector<NextParams> next;  // Earliest first. One that is behind may have several ahead of it.
  Duration latest_start{};
};

/// One try at deciding a version. They rise, also from leader to leader.
struct Proposal {
  Index epoch = 0;  // The first entry of the leader that made it.
  std::uint64_t serial = 0;
  friend auto operator<=>(Proposal, Proposal) = default;
};

/// These federates start no tag at or after `from`, until the shard knows how the proposal ended.
struct SettingsHold {
  Proposal proposal;
  Time from{};
  std::vector<std::uint32_t> federates;
  bool withdraws = false;  // The proposal takes their last code and params back.

  static constexpr std::size_t format_4_fields = 3;
};

using tw::TypeCode;

/// New code is tried with the params that it came with.
struct TriedParams {
  FederateId federate = 0;
  Bytes params;
  Bytes earlier;  // For when the trial is over.
  friend bool operator==(const TriedParams&, const TriedParams&) = default;
};

/// The code that `apply` has brought. Leaders move their federates to it, each with a record of its own.
struct AppliedCode {
  std::vector<TypeCode> types;
  /// What the nodes had been started with. One that is started with any other module runs that.
  std::vector<CodeId> replaced;
  Time from = at_once;                  // The tag that was proposed with it.
  std::vector<FederateId> for_backlog;  // These do all the work that they have left with it. Sorted.
  std::vector<TypeCode> tried;          // In place of `types`, in the federates of `tried_on`.
  std::vector<FederateId> tried_on;     // Sorted.
  Duration trial_lasts{};               // After `from`. So a trial ends even if its `apply` has died.
  std::vector<TriedParams> tried_params{};
  friend bool operator==(const AppliedCode&, const AppliedCode&) = default;

  static constexpr std::size_t format_4_fields = 7;

  void end_trial() {
    tried_on.clear();
    tried_params.clear();
  }
};

/// What is the same for every shard. No replay of a step depends on it.
struct SharedSettings {
  Duration replay_window{};
  std::uint64_t quota_bytes = 0;
  std::vector<Duration> budgets;        // As in Plan::budgets.
  std::vector<Duration> planned_waits;  // As in Legend::ancestries. They follow from the maxwaits.
  Duration least_window = forever;
  AppliedCode code;
  Duration incidents{};
  BlackBoxSpec black_box{};
};

/// How far a shard has got. It replaces the record before it.
struct ShardSettings {
  std::uint64_t version = 0;  // All its NewSettings are logged. The plan is version 0.
  std::optional<SettingsHold> hold;
  std::optional<SharedSettings> shared;  // From version 1 on.
};

struct EditionPart {
  ShardId shard = 0;
  Bytes packed;  // Its NewSettings. See order/settings.hpp.
};

/// A version of the settings, in the shard that decides stops. It has every federate that any version has
/// changed, so a shard may skip versions. It replaces the record before it.
struct Edition {
  std::uint64_t version = 0;
  std::uint64_t author = 0;        // Random for each `apply`, which knows its own by this.
  std::vector<EditionPart> parts;  // By shard.
  SharedSettings shared;
  Time last_common_tag = at_once;  // Of this version or an earlier one.
};

/// For the parts together, which are in each checkpoint of that shard.
inline constexpr std::size_t most_edition_bytes = std::size_t{4} << 20U;

}  // namespace tw::history
