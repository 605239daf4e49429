#pragma once

// What `apply` says to the shards' leaders. Each reply waits until all that the leader has logged is
// committed.

#include "history/notes.hpp"

namespace tw::protocol {

/// The answer is SettingsInForce. A shard that is behind the `wanted` version asks the decider for it now.
struct GetSettings {
  std::uint64_t wanted = 0;
  bool with_edition = false;
  bool with_bindings = false;
};

struct MendedFederate {
  std::uint32_t federate = 0;
  history::Binding last;
};

struct SettingsInForce {
  std::uint64_t version = 0;
  history::Edition edition;        // Only the decider has one.
  std::vector<TypeFacts> claims;   // They come with the edition.
  bool spares_have_begun = false;  // Every clock has passed the first tags of those that are in use.
  // These three come with the bindings.
  std::vector<CodeId> modules;  // Of each federate's last span. Unknown for devices and ports.
  std::vector<MendedFederate> mended;
  std::vector<TypeFacts> state_facts;  // Of its types' latest modules, and names that earlier ones had.
  std::uint32_t level = first_level;
};

/// For the decider. The answer is Proposed, or Decided if this author's version is. It is refused while
/// another author's proposal is open, or once the version is no longer `based_on`.
struct ProposeSettings {
  std::uint64_t author = 0;
  std::uint64_t based_on = 0;
  Duration lead{};  // The least time until the common tag. The proposal lapses after half of that.
};

struct Proposed {
  history::Proposal proposal;
  Time from{};
  Time now{};
};

/// For a shard whose federates are to change at the common tag. The answer is SettingsInForce. Asking again
/// is harmless.
struct HoldForSettings {
  std::uint64_t based_on = 0;
  history::SettingsHold hold;
};

/// For the decider, once every such shard holds. The answer is Decided. Asking again is harmless.
struct DecideSettings {
  history::Proposal proposal;
  history::Edition edition;
  history::Claim claim;  // The new enumerators of its code.
  std::uint64_t claims_seen = 0;
};

struct Decided {};

/// The decider logs that level, unless the list of nodes is no longer the one whose nodes have all promised
/// it. Any other shard asks the decider for the level now. The answer is SettingsInForce.
struct RaiseLevel {
  std::uint32_t level = 0;
  std::uint64_t nodes_version = 0;
};

struct SettingsStatus {
  std::uint64_t version = 0;
  std::uint64_t decided = 0;  // Only the decider knows that.
  Time held_from = forever;   // Some federates wait there for the decider's word.
  std::uint32_t level = first_level;
};

}  // namespace tw::protocol
