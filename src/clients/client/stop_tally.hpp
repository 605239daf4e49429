#pragma once

// The logic of a stop, with no I/O and no clock.
//
// One look at each shard proves nothing: a shard seen drained may get a message from one that is looked at
// later, and that is drained by then. So once each has looked drained, all are asked again. If each is
// drained then, and has run nothing since its first look, no message was on its way between the two, and
// nothing is left to happen. A new leader spoils neither look, since among a thousand nodes there is always
// one. The second look waits for a commit, since a deposed leader would miss what its successor was sent.
//
// The shard that decides stops is asked first, and the others only for a tag that it has committed. At the
// end it logs that the stop took place, and until then none has. It is asked to do so only once each shard
// that makes every tick has agreed to that very tag. While one of those is out of reach, no stop is even
// begun.

#include <limits>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "protocol/directory.hpp"

namespace tw::client {

class StopTally {
 public:
  /// `lead` is how far ahead of a shard's clock a tag is proposed. It doubles each time that was too little.
  StopTally(const std::vector<bool>& makes_every_tick, ShardId decider, std::optional<Tag> at, Duration lead);
  /// Each shard halts where it is, or at `earliest`, whoever is out of reach. The furthest sets the tag.
  struct AtOnce {
    Tag earliest;
    std::uint64_t number = 0;  // Unless it is 0, only this stop is to be made.
  };
  StopTally(const std::vector<bool>& makes_every_tick, ShardId decider, AtOnce at_once);

  /// A leader was found and has given its status. It voids any request under way.
  void connected(ShardId shard, const protocol::ShardStatus& status);
  /// It has no leader in reach, until `connected`.
  void lost(ShardId shard) { shards_[shard].in_reach = false; }
  /// What to ask next. A shard has one request under way at a time.
  protocol::Request ask(ShardId shard);
  void answered(ShardId shard, const protocol::ShardStatus& status);

  /// Waits no longer for the shards to drain, but only for them to agree. One that is past the tag halts
  /// there.
  void hurry();
  /// The stop is to take place as soon as all that can run has run, whoever still waits for a client or a
  /// release. Shards then take no more tags from before it.
  void await_only_shards() { awaits_only_shards_ = true; }
  /// Until then it waits for each client's progress too, even if no work does.
  void await_clients() { awaits_clients_ = true; }
  /// Whether one of those ports was short of the stop at the last look.
  [[nodiscard]] bool is_any_late(const std::set<FederateId>& ports) const;
  /// The stop cannot take place until it has.
  [[nodiscard]] bool has_yet_to_agree(ShardId shard) const;
  /// The decider is in reach, and so is each shard that has yet to agree.
  [[nodiscard]] bool can_take_place() const;

  /// Once it has been proposed it only ever rises, which is why several coordinators agree in the end.
  [[nodiscard]] std::optional<Tag> tag() const { return tag_; }
  /// As the decider has committed it, on the word of this coordinator or another.
  [[nodiscard]] std::optional<protocol::StopOutcome> outcome() const;
  [[nodiscard]] bool complete() const {
    return decided_.has_taken_place && decided_.ending == protocol::Ending::complete;
  }
  /// The one stop that it was to make is over.
  [[nodiscard]] bool is_moot() const {
    return only_ != 0 && decided_.number != 0 && decided_.number != only_;
  }
  /// The tag is so far ahead that no shard is told of it yet.
  [[nodiscard]] bool is_waiting() const { return waiting_; }
  /// Whether the first tag came too soon.
  [[nodiscard]] bool raised() const { return raised_; }
  /// Grows whenever a shard is nearer to the stop than it has ever been.
  [[nodiscard]] std::uint64_t headway() const { return headway_; }

  /// What keeps a shard from draining, as far as its last status shows.
  [[nodiscard]] std::vector<std::string> obstacles(ShardId shard) const;

 private:
  /// The best that a shard has shown.
  struct Record {
    bool drained = false;
    Time done_before{};              // So the wait for tag 0 is no headway.
    std::optional<Time> gained_at;   // When that last rose, by the shard's clock.
    std::uint64_t queued_bytes = 0;  // At the last headway or growth.
    Index backlog = std::numeric_limits<Index>::max();
  };

  struct Shard {
    protocol::ShardStatus status;
    Record record;
    bool must_agree = false;
    bool in_reach = false;
    bool agreed = false;              // To the present tag.
    bool at_rest = false;             // At some look since it last ran anything.
    bool drained = false;             // At its second look.
    std::optional<Tag> proposed;      // By the request under way.
    std::uint64_t confirming_in = 0;  // The round whose second look is under way.
    std::uint64_t confirmed_in = 0;
  };

  [[nodiscard]] bool agrees(const protocol::ShardStatus& status) const;
  [[nodiscard]] bool all_have_agreed() const;
  [[nodiscard]] protocol::Ending ending() const;
  void hear(const protocol::ShardStatus& status);
  void observe(Shard& shard, const protocol::ShardStatus& status);
  void note_headway(Record& record, const protocol::ShardStatus& status);
  void raise(Tag tag);
  void forget_looks();
  void begin_round();
  [[nodiscard]] Tag ahead_of(const protocol::ShardStatus& status) const;

  std::vector<Shard> shards_;
  ShardId decider_;
  protocol::DecidedStop decided_;
  std::uint64_t only_ = 0;
  std::optional<Tag> tag_;
  bool is_given_ = false;
  bool waiting_ = false;
  bool has_proposed_ = false;
  bool awaits_only_shards_ = false;
  bool awaits_clients_ = false;
  bool hurried_ = false;
  bool at_once_ = false;
  Duration lead_{};
  Duration longest_lead_{};
  bool raised_ = false;
  std::uint64_t round_ = 1;  // Changes whenever what is known of any shard's drain does.
  std::size_t at_rest_ = 0;
  std::size_t confirmed_ = 0;
  std::size_t most_confirmed_ = 0;
  std::uint64_t headway_ = 0;
};

/// "ledger holds 2s, waiting for gate".
std::string describe(const protocol::Wait& wait);

}  // namespace tw::client
