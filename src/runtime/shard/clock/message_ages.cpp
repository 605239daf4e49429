#include "shard/clock/message_ages.hpp"

#include <algorithm>

#include "history/batch.hpp"
#include "skew/node_clock.hpp"

namespace tw::shard {

using namespace std::chrono_literals;

Duration lead_of_sender(const history::Passage& passage) {
  const Duration lead = passage.sent - passage.arrived;
  return passage.offset.bound == forever ? lead : std::max(lead, passage.offset.value - passage.offset.bound);
}

std::uint32_t link_of(const ShardSpec& shard, Channel channel) {
  const auto after = std::ranges::upper_bound(shard.inbound, channel, {}, &InboundLinkSpec::first_channel);
  return after == shard.inbound.begin() ? none
                                        : static_cast<std::uint32_t>(after - shard.inbound.begin() - 1);
}

void MessageAges::doubt_log(ShardId shard, Time logged) {
  doubted_logs_[shard] = logged;
  last_affected_ = std::max(last_affected_, logged);
}

void MessageAges::hear(const ShardSpec& shard, ShardId from, const history::Passage& passage,
                       ByteView messages, Duration setting, Duration own_lead, bool corrected) {
  const Duration lead = lead_of_sender(passage);
  const auto [found, is_first] = senders_.try_emplace(from);
  Sender& sender = found->second;
  if (is_first) {
    sender.first_sent = passage.sent;
    // Each is a sign that the sender's time has gone on from its log, or waits for it.
    sender.went_on_from_log = corrected || lead > skew::far_off;
    if (sender.went_on_from_log || doubted_logs_.contains(shard.id)) sender.doubted_through = passage.sent;
  }
  if (!messages.empty()) {
    if (sender.doubted_through) doubt_backlog(sender, passage.sent, messages);
    sender.last_messages = {passage.sent, setting + lead};
  }
  // A time that we share is ahead too, though that may show only once the messages have come.
  if (lead + own_lead > shard.max_skew && sender.last_messages.setting > setting - own_lead + shard.max_skew)
    note_lead(sender, sender.last_messages, std::max<Duration>(shard.max_skew, 1ms));
}

// A log may be this far ahead of its leader's time, which then waits for it.
void MessageAges::doubt_backlog(Sender& sender, Time sent, ByteView messages) {
  Time& through = *sender.doubted_through;
  if (const Time furthest = later_by(sender.first_sent, skew::far_off); sent < furthest) {
    history::scan_records(messages, [&](const history::Arrive& message) {
      const Time time = message.tag.time;
      if (time > sent && time <= furthest) through = std::max(through, time);
    });
  }
  last_affected_ = std::max(last_affected_, through);
}

void MessageAges::note_lead(Sender& sender, Lead lead, Duration grain) {
  std::deque<Lead>& leads = sender.leads;
  while (!leads.empty() && leads.back().setting < lead.setting + grain) {
    lead = {std::max(lead.through, leads.back().through), std::max(lead.setting, leads.back().setting)};
    leads.pop_back();
  }
  if (!leads.empty() && lead.through <= leads.back().through) return;
  leads.push_back(lead);
  thin_out(leads);
  last_affected_ = std::max(last_affected_, lead.through);
}

// A message may wait for any length of time, so no lead is dropped. Of many old ones, the closest two merge.
void MessageAges::thin_out(std::deque<Lead>& leads) {
  constexpr Duration old_after = 10min;
  constexpr std::ptrdiff_t most_old = 1024;
  const auto fall_after = [](const auto& lead) { return lead->setting - std::next(lead)->setting; };
  while (std::ssize(leads) > most_old &&
         later_by(leads[most_old].through, old_after) < leads.back().through) {
    auto closest = leads.begin();
    for (auto lead = closest; lead != leads.begin() + most_old; ++lead) {
      if (fall_after(lead) < fall_after(closest)) closest = lead;
    }
    closest->through = std::next(closest)->through;
    leads.erase(std::next(closest));
  }
}

bool MessageAges::may_predate_outage(ShardId from, Time sent) const {
  const Sender& sender = senders_.at(from);
  return sender.went_on_from_log && sent < later_by(sender.first_sent, skew::far_off);
}

MessageAges::Origin MessageAges::origin_of(const ShardSpec& shard, const InputSpec& input, Time time) const {
  const Time made = time - input.delay.after;
  if (made > last_affected_) return {};
  const auto log = doubted_logs_.find(shard.id);
  Origin origin{.age_unknown = log != doubted_logs_.end() && made <= log->second};

  const std::uint32_t link = link_of(shard, input.channel);
  if (link == none) return origin;
  const auto found = senders_.find(shard.inbound[link].from);
  if (found == senders_.end()) return origin;
  const Sender& sender = found->second;
  origin.age_unknown |= sender.doubted_through && made <= *sender.doubted_through;
  const auto lead = std::ranges::lower_bound(sender.leads, made, {}, &Lead::through);
  if (lead != sender.leads.end()) origin.setting = lead->setting;
  return origin;
}

}  // namespace tw::shard
