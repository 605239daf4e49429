#pragma once

// The shard that decides stops also decides each version of the settings. `apply` opens a proposal here, has
// the shards that need a common tag hold just before it, and then asks for the decision. A proposal is only
// in this leader's memory, and lapses well before its tag. So whoever dies, it is soon either logged or void.

#include "shard/lead/leader_parts.hpp"

namespace tw::shard {

/// A leader has put off that many messages, whose last fields it does not know.
struct Doubt {
  Index epoch = 0;  // Its first entry.
  std::uint64_t count = 0;
};

struct SettingsQuestion {
  std::uint64_t version = 0;  // The asker's.
  bool holds = false;         // Without this or a doubt, it needs an answer only if there is a later version.
  std::optional<Doubt> doubt{};
  std::uint32_t level = first_level;  // The asker's. A higher one is news too.
};

/// It is sent once all that it says is committed.
struct SettingsAnswer {
  std::uint64_t asked_with = 0;  // The question's version.
  std::uint64_t version = 0;
  history::Proposal ended_before;   // Each earlier proposal is void, or decided by that version.
  Bytes packed;                     // The asker's part, if the version is news to it and it has one.
  history::SharedSettings shared;   // If it is news.
  std::vector<TypeFacts> fields{};  // All that have been claimed.
  std::optional<Doubt> doubt{};     // The question's.
  std::uint32_t level = first_level;
};

class SettingsDesk {
 public:
  SettingsDesk(const LeaderParts& parts, Tables& tables, Index epoch)
      : parts_(parts), tables_(tables), next_{epoch} {}

  [[nodiscard]] protocol::Reply propose(const protocol::ProposeSettings& asked);
  [[nodiscard]] protocol::Reply decide(const protocol::DecideSettings& asked);
  [[nodiscard]] std::optional<SettingsAnswer> answer(ShardId shard, const SettingsQuestion& question);
  /// Tells the observer of the claimed names, once they are committed.
  void tell_of_names();

 private:
  struct Open {
    history::Proposal proposal;
    std::uint64_t author = 0;
    Duration until{};
  };

  void expire();

  const LeaderParts& parts_;
  Tables& tables_;
  history::Edition& edition_ = tables_.edition;
  history::Proposal next_;
  std::optional<Open> open_;
};

}  // namespace tw::shard
