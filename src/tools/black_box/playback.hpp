#pragma once

#include <map>

#include "black_box/requests.hpp"

namespace tw::black_box {

/// A span for which no black box has a shard's records.
struct Lack {
  ShardId shard = 0;
  WallSpan span;
  Members federates;  // Empty: all.
};

/// One shard's entries in a span of time, put together from whichever black boxes have them.
class Playback {
 public:
  struct Listener {
    std::function<void(const storage::Entry&)> entry;
    /// The entries that follow have nothing of these federates.
    std::function<void(const Members&)> left_out;
    std::function<void(const Lack&)> lack;
  };

  struct Wanted {
    FindBlocks blocks;
    Members regardless;        // Of those federates, these are played whether or not the vehicle held them.
    bool are_named = false;    // So each of these that is not recorded is a lack.
    WallTime began{};          // The generation did not run before this,
    WallTime ended = forever;  // and is known to have run until this.
  };

  /// `sources` outlive it.
  Playback(std::vector<const Source*> sources, Wanted wanted, std::function<void(const std::string&)> warn);

  /// Those that it plays.
  [[nodiscard]] const Members& federates() const { return federates_; }
  /// Whether any black box has anything of the shard.
  [[nodiscard]] bool has_recorded() const { return has_recorded_; }
  /// How far it has got.
  [[nodiscard]] WallTime reached() const { return reached_; }
  /// Goes on a little. Returns false at the end.
  bool play(const Listener& listener);
  /// After the last `play`. Only other shards show how long one that was never recorded has run.
  void ran_until(WallTime end, const Listener& listener) const;

 private:
  struct Candidate {
    Offer offer;
    const Source* source = nullptr;
    const Members* federates = nullptr;
  };

  /// Takes its offers. Returns whether they reach the present.
  bool ask(const Source& source, const FindBlocks& blocks);
  /// For a block that was offered, and could not be fetched.
  void make_up_for(const Candidate& lost, bool source_answers);
  /// It is left where a block with more federates begins.
  [[nodiscard]] Index last_to_play(const Candidate& block) const;
  std::optional<Candidate> next_candidate();
  [[nodiscard]] bool is_needed(const Offer& offer) const;
  void begin(const Candidate& block, const Listener& listener);
  void tell_of(const Lack& lack, const Listener& listener) const;

  std::vector<const Source*> sources_;
  Wanted wanted_;
  std::function<void(const std::string&)> warn_;
  Members federates_;
  Members expected_;  // A block without one of these is a lack.
  std::set<Members> choices_;
  std::multimap<Index, Candidate> candidates_;  // By their first entries.
  std::map<WallTime, WallTime> seated_;         // When the vehicle held a seat: by each end, its start.
  bool has_recorded_ = false;
  bool reaches_present_ = false;
  Index next_ = 1;
  Index last_ = 0;  // Of what was offered at first, so that it does not follow a log for ever.
  Index asked_again_at_ = 0;
  WallTime lost_until_{};
  WallTime reached_;
  std::deque<Bytes> batches_;  // From `next_` on.
  Lack unrecorded_;
};

}  // namespace tw::black_box
