#pragma once

#include <deque>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "base/clock.hpp"
#include "shard/lead/leader_parts.hpp"

namespace tw::shard {

/// Gives the messages that may leave to the shard's sinks, and tells the observer of other such events.
/// A sink that throws is tried again from the same message, on its own, so that it holds up no other.
/// One that crashes or hangs is quarantined, and its messages wait in the log until it is released.
class SinkFeed {
 public:
  SinkFeed(const LeaderParts& parts, Index& done, Clock& clock);
  ~SinkFeed();
  SinkFeed(const SinkFeed&) = delete;
  SinkFeed& operator=(const SinkFeed&) = delete;

  /// Call with each entry as the gate clears it.
  void cleared(Index index, const SharedBytes& batch);
  /// Returns when to call it again.
  Duration poll(Duration now);
  /// The tag time of the message that the sink has failed on, until it succeeds.
  [[nodiscard]] std::optional<Time> stuck_at(std::uint32_t sink) const;

 private:
  struct Retry {
    history::Cursor cursor;  // Counting that sink's messages only.
    Duration at{};
    std::optional<Time> failed_tag;
  };

  /// An entry that was cleared while a choice was not committed.
  struct Partial {
    Index index = 0;
    SharedBytes batch;
    std::vector<Index> needs;  // For each result in turn, the commit that it waits for, until it is given.
    Index least = 0;           // Of those.
  };

  /// How far an entry has been given.
  struct Place {
    Place(Index entry, SharedBytes bytes);

    Index index;
    SharedBytes batch;
    history::Reader reader;
    std::size_t results = 0;
  };

  void restart_time() {
    first_delivery_ = forever;
    is_out_of_time_ = false;
  }
  // These three return false if the time ran out first.
  bool read_on(Place& place, auto&& visit);
  bool feed_whole_entries(Duration now);
  bool feed_partial_entries(Duration now);
  [[nodiscard]] bool is_result(const history::Step& step) const;
  void report(const history::Overrun& overrun, bool goes_on);
  /// Returns whether the entry's next result, which is that federate's, is to be given now.
  bool take_result(Partial& partial, std::size_t position, std::uint32_t federate);
  /// `partial` is null for an entry that left whole. Returns whether it got to the end.
  bool feed_all(Place& place, Partial* partial, Duration now);
  /// Returns when to try again.
  Duration feed_one(std::uint32_t sink, Retry& retry, Duration now);
  void prefetch_after(std::size_t sink) const;
  bool deliver(const history::Effect& effect);
  void record_progress();

  LeaderParts parts_;
  Index& done_;  // Every sink has had the entries up to this one.
  Clock& clock_;
  std::vector<std::unique_ptr<abi::Instance>> sinks_;
  std::vector<bool> reports_steps_;
  std::map<std::uint32_t, Tag> overrunning_;  // By federate.
  std::set<std::uint32_t> askers_;            // Of a stop. One may ask at each step until it comes.
  Index next_;                                // The first entry that is not given whole.
  std::optional<Place> place_;                // In that entry.
  std::deque<Partial> partials_;
  Time first_delivery_ = forever;  // Of this poll.
  bool is_out_of_time_ = false;
  bool unrecorded_ = false;
  std::map<std::uint32_t, Retry> retries_;
};

}  // namespace tw::shard
