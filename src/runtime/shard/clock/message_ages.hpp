#pragma once

// A message waits until this node's time reaches its tag. So that time alone makes it look young, if its
// sender's time was ahead, or if the time has gone on from a log and left an outage out.

#include <deque>
#include <map>

#include "history/clocks.hpp"
#include "model/shard_spec.hpp"

namespace tw::shard {

/// How far the parcel's sender is ahead. Only what is certain counts, so that a slow network is not taken for
/// a clock.
Duration lead_of_sender(const history::Passage& passage);
/// The link on which the channel comes, or `none` if it is the shard's own.
std::uint32_t link_of(const ShardSpec& shard, Channel channel);

/// What one worker knows about the times in which its shards' messages were tagged.
class MessageAges {
 public:
  /// A setting is a time less our steady clock.
  struct Origin {
    Duration setting = Duration::min();  // The sender's, if that was ahead of ours or our peers'.
    bool age_unknown = false;
  };

  /// The shard is about to be led here, and how long ago its log reached `logged` is not known.
  void doubt_log(ShardId shard, Time logged);
  /// `setting` is ours, and `own_lead` ahead of most peers'. `corrected` says that it is ahead of the wall
  /// clock's.
  void hear(const ShardSpec& shard, ShardId from, const history::Passage& passage, ByteView messages,
            Duration setting, Duration own_lead, bool corrected);

  /// Whether what it sends at that time may have been saved before an outage that the time has left out.
  [[nodiscard]] bool may_predate_outage(ShardId from, Time sent) const;
  /// Of the message that the input has at that time.
  [[nodiscard]] Origin origin_of(const ShardSpec& shard, const InputSpec& input, Time time) const;

 private:
  struct Lead {
    Time through{};
    Duration setting{};
  };

  struct Sender {
    Time first_sent{};
    bool went_on_from_log = false;
    std::optional<Time> doubted_through;
    Lead last_messages{.setting = Duration::min()};
    std::deque<Lead> leads;  // Later ones are smaller.
  };

  void doubt_backlog(Sender& sender, Time sent, ByteView messages);
  void note_lead(Sender& sender, Lead lead, Duration grain);
  static void thin_out(std::deque<Lead>& leads);

  std::map<ShardId, Time> doubted_logs_;
  std::map<ShardId, Sender> senders_;
  Time last_affected_ = Time::min();
};

}  // namespace tw::shard
