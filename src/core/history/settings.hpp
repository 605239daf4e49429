#pragma once

// The stored plan never changes within a generation. What `tagwarden apply` changes is logged, as differences
// from that plan. The shard that decides stops keeps the wanted version, and each shard takes up its part.

#include <optional>
#include <vector>

#include "base/code_id.hpp"
#include "base/ids.hpp"
#include "history/schedule.hpp"
#include "model/federation.hpp"
#include "model/timing.hpp"
#include "tagwarden/bytes.hpp"

namespace tw::history {

namespace old {
struct NewSettings;
struct SettingsHold;
struct SharedSettings;
struct EditionPart;
}  // namespace old

/// What one version of the settings does to a federate's schedule. Its shard logs that as a Rebind, but for
/// the tags that the federate has passed.
struct Stretch {
  std::uint64_t version = 0;
  Time from = at_once;
  Time until = forever;  // A trial has an end.
  /// None gives a trial's tags back to the binding that follows them. An edition from before format 6 names
  /// no module: see old_formats/edition.hpp.
  std::optional<Binding> binding;
};

/// A federate has this maxwait from here on. Logging one again changes nothing.
struct NewSettings {
  using UpToFormat5 = old::NewSettings;

  std::uint32_t federate = 0;
  std::uint64_t version = 0;  // The last that changed any of this.
  Maxwait maxwait;
  Duration latest_start{};         // As in its FederateSpec. It follows the budgets and maxwaits after it.
  std::uint64_t in_use_since = 0;  // The version that has put a spare in use.
  /// Only in an Edition, oldest first. A shard takes those of the versions that it has not had.
  std::vector<Stretch> stretches;
};

/// What a federate has in place of the plan's settings.
struct OwnSettings {
  Maxwait maxwait;
  Duration latest_start{};
  std::uint64_t version = 0;  // Of its last NewSettings.
};

/// One try at deciding a version. They rise, also from leader to leader.
struct Proposal {
  Index epoch = 0;  // The first entry of the leader that made it.
  std::uint64_t serial = 0;
  friend auto operator<=>(Proposal, Proposal) = default;
};

/// These federates start no tag at or after `from`, until the shard knows how the proposal ended.
struct SettingsHold {
  using UpToFormat5 = old::SettingsHold;

  Proposal proposal;
  Time from{};
  std::vector<std::uint32_t> federates;
};

using tw::TypeCode;

/// How a durable subscriber differs from the plan. A name keeps its outputs, so that any node that has ever
/// heard of it can say what it reads.
struct SubscriberEdit {
  struct Output {
    ShardId shard = 0;
    std::uint32_t channel = 0;
    friend bool operator==(Output, Output) = default;
  };

  std::string name;
  std::vector<Output> outputs;  // None if the plan has it.
  Allowance allowance;
  bool is_removed = false;
};

/// What is the same for every shard. No replay of a step depends on it.
struct SharedSettings {
  using UpToFormat5 = old::SharedSettings;

  Duration replay_window{};
  std::uint64_t quota_bytes = 0;
  std::vector<Duration> budgets;        // As in Plan::budgets.
  std::vector<Duration> planned_waits;  // As in Legend::ancestries. They follow from the maxwaits.
  Duration least_window = forever;
  Duration incidents{};
  BlackBoxSpec black_box{};
  /// The latest confirmed module of each type, devices too. A type that is not here has its first.
  std::vector<TypeCode> modules;
  std::vector<CodeDigest> digests;  // Of those, and of each that a Stretch names.
  Time trial_until = at_once;       // When the last trial ends.
  std::vector<SubscriberEdit> subscribers{};
};

/// How far a shard has got. It replaces the record before it.
struct ShardSettings {
  std::uint64_t version = 0;  // All its NewSettings are logged. The plan is version 0.
  std::optional<SettingsHold> hold;
  std::optional<SharedSettings> shared;  // From version 1 on.
};

struct EditionPart {
  using UpToFormat5 = old::EditionPart;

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
