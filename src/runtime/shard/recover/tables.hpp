#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <string>
#include <vector>

#include "history/known_ids.hpp"
#include "history/notes.hpp"
#include "history/sequences.hpp"
#include "model/shard_spec.hpp"
#include "model/subscribers.hpp"
#include "shard/serve/session_shares.hpp"
#include "shard/serve/totals.hpp"

namespace tw::shard {

/// What a shard remembers about the world around it.
struct Tables {
  explicit Tables(const ShardSpec& planned);
  Tables(const Tables&) = delete;
  Tables& operator=(const Tables&) = delete;

  void save(history::Checkpoint& checkpoint) const;
  /// Throws Error if the checkpoint is another shard's.
  void restore(const history::Checkpoint& checkpoint);
  void apply(const history::Claim& claim) {
    claims.insert(claims.end(), claim.types.begin(), claim.types.end());
  }
  void apply(const history::Session& session);
  /// Before its checkpoint a replay knows no session's number, and passes over this.
  void apply(const history::Published& more);
  /// The one that the session has, or else a free one.
  [[nodiscard]] std::uint32_t number_for(const std::string& session) const;
  void apply(const history::SubscriberPosition& position);
  void apply(const history::Cut& cut);
  /// Call once that entry has new `settings`. An added subscriber gets what later entries have.
  void follow_subscribers(Index entry);
  /// What the reader has yet to be told of, or null.
  [[nodiscard]] const history::Cut* cut_of(history::ReaderId reader) const;
  void forget_cut(history::ReaderId reader);

  const ShardSpec& spec;
  std::vector<history::LinkPosition> inbound;
  std::vector<Tag> next_arrivals;  // For each channel from another shard, the tag after its last message.
  std::vector<history::Ranges> overtaken;  // For each inbound link.
  std::vector<history::Receipt> outbound;
  std::map<std::string, history::Session> sessions;
  boost::unordered_flat_map<std::uint32_t, history::Session*> numbered_sessions;
  std::uint32_t last_session_number = 0;
  SessionShares shares;
  history::KnownIds known_ids;
  history::Sequences sequences;
  history::Absences absences;
  bool sessions_listed = true;                // As in a Checkpoint.
  std::vector<SubscriberSpec> subscribed;     // The outputs that durable subscribers read.
  std::uint64_t renumberings = 0;             // How often those have changed.
  std::vector<history::Cursor> subscribers;   // Their places: nothing before is owed to them.
  std::vector<history::Cursor> acknowledged;  // Any message between this and its place is in `cuts`.
  std::vector<SubscriberOutputs> durables;
  std::vector<history::Cut> cuts;  // These three are as in a Checkpoint.
  history::Debts debts;
  history::Held held;
  Index sinks_done = 0;
  history::SinkPlaces sink_places;  // They may be older than that.
  Totals totals;
  history::Lease lease;
  history::Remake remake;
  history::Stops stops;
  std::vector<TypeFacts> claims;
  history::ShardSettings settings;
  history::Edition edition;
  NodeList nodes;
  std::uint32_t level = first_level;
  std::vector<Index> last_snapshots;  // For each federate; 0 if it has none.
};

}  // namespace tw::shard
