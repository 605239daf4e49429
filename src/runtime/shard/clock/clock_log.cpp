#include "shard/clock/clock_log.hpp"

namespace tw::shard {
namespace {

/// While the clock is behind a port's floor, its stamps creep on from the ceiling by less than this.
constexpr Duration creep_of_stamps = std::chrono::milliseconds{1};

/// In a parcel, this `link` marks a lead that its sender may yet take back. The others have `none`.
constexpr std::uint32_t unsettled = 0;

bool is_sink(const order::Member& member) { return member.type->kind == abi::Kind::sink; }

}  // namespace

ClockLog::ClockLog(const LeaderParts& parts, HostClock& clock)
    : parts_(parts),
      clock_(clock),
      watch_(clock.watch()),
      shifts_(std::ranges::any_of(parts.spec.federates,
                                  [](const FederateSpec& one) { return one.maxwait.leeway > Duration{}; })),
      has_sinks_(std::ranges::any_of(parts.state.members, is_sink)),
      settles_at_(clock.monotonic() + skew::stale),
      told_through_(parts.spec.inbound.size(), Time::min()),
      stalls_(watch_.stalls()) {
  // If that stall cost it the shard, this is its first chance to say so.
  log(watch_.worst_stall());
  leads_ = parts.tables.leads;
  if (const std::optional<Time> logged = clock.log_ahead(parts.spec.id)) {
    const Time ceiling = parts.state.ceiling;
    const Time through = ceiling > Time{} ? std::max(*logged, ceiling + creep_of_stamps) : *logged;
    adopt({through});
    // That of the stamps from now on is known, and a client can use no other.
    if (const Time now = clock.local(); ceiling > std::max(now, Time{})) adopt({through, through - now});
  }
  if (clock.is_corrected(parts.spec)) doubt_waiting_messages();
  set_lost_lead(clock.lost_since_last_process(parts.spec));
}

void ClockLog::set_lost_lead(std::optional<history::Lead> lead) {
  lost_ = {};
  lost_by_ = lead ? lead->by : Duration{};
  if (!lead) return;
  lost_.add(*lead);
  if (!has_sinks_) return;
  for (std::uint32_t link = 0; link < parts_.spec.inbound.size(); ++link) {
    if (is_from_this_node(link)) lost_.add({std::max(lead->through, told_through_[link]), lead->by, link});
  }
}

bool ClockLog::is_from_this_node(std::uint32_t link) const {
  const std::vector<WorkerAddress>& own = parts_.spec.copies;
  const std::vector<WorkerAddress>& senders = parts_.spec.inbound[link].copies;
  return own.size() == 1 && senders.size() == 1 && senders.front().node == own.front().node;
}

void ClockLog::take_told_lead(const history::Lead& lead, std::uint32_t link) {
  if (lead.link != unsettled || !is_from_this_node(link)) return adopt({lead.through, lead.by, link});
  // We see for ourselves how much of that is regained, but its log may end later than ours.
  told_through_[link] = lead.through;
  set_lost_lead(clock_.lost_since_last_process(parts_.spec));
}

std::vector<history::Lead> ClockLog::leads_to_tell() const {
  std::vector<history::Lead> leads = leads_.of_own_channels();
  for (const history::Lead& lead : lost_.of_own_channels())
    leads.push_back({lead.through, lead.by, unsettled});
  return leads;
}

bool ClockLog::review_lost_lead() {
  if (lost_by_ == Duration{}) return false;
  const std::optional<history::Lead> lead = clock_.lost_since_last_process(parts_.spec);
  if (lead && close_to(lead->by) >= lost_by_) return false;
  set_lost_lead(lead);
  return true;
}

// A process starts by its wall clock, and may yet regain the time from its peers. The log takes nothing back.
void ClockLog::settle_lost_lead() {
  if (lost_by_ == Duration{} || clock_.monotonic() < settles_at_) return;
  if (!clock_.lost_since_last_process(parts_.spec)) return;
  for (const history::Lead& lead : lost_.all()) adopt(lead);
  set_lost_lead({});
}

std::vector<history::Lead> ClockLog::earlier_leads() const {
  LeadBook book = leads_;
  for (const history::Lead& lead : lost_.of_own_channels()) book.add(lead);
  return book.of_own_channels();
}

void ClockLog::log(history::Stall stall) {
  if (stall.length() > history::hold_tolerance) parts_.engine.note(stall);
}

void ClockLog::update() {
  history::Bearing bearing = watch_.bearing();
  // A stopped shard's log stays still.
  const std::optional<Tag>& stop = parts_.state.stop;
  if (!stop || parts_.engine.now() <= stop->time) {
    settle_lost_lead();
    if (shifts_) shift_ = bearing.shift;
    if (std::exchange(stalls_, watch_.stalls()) != stalls_) log(watch_.last_stall());
  }
  bearing.shift = shift_;
  parts_.engine.set_bearing(bearing);
  parts_.engine.set_stall(stall());
}

history::Stall ClockLog::stall() const {
  const history::Stall worst = watch_.worst_stall();
  const bool catching_up = watch_.local() - worst.until < worst.length();
  return catching_up ? worst : watch_.last_stall();
}

history::Passage ClockLog::passage(WorkerAddress from, Time sent) const {
  return {.sender = from.node,
          .sent = sent,
          .arrived = watch_.local(),
          .offset = watch_.offset_to(from),
          .crossing = parts_.spec.hop / 2,
          .stall = stall()};
}

void ClockLog::bequeath(const history::Lead& lead) {
  if (parts_.tables.leads.add(lead)) parts_.engine.note(lead);
}

void ClockLog::adopt(const history::Lead& lead) {
  leads_.add(lead);
  bequeath(lead);
}

void ClockLog::note_own_lead() {
  if (parts_.gate.batch().empty()) return;
  const Duration lead = clock_.lead();
  if (lead <= parts_.spec.max_skew) return;
  bequeath({parts_.engine.now(), lead});
  highest_setting_ = std::max(highest_setting_, clock_.node().setting());
  unreviewed_setting_ = std::max(unreviewed_setting_, clock_.node().setting());
}

bool ClockLog::review_own_leads() {
  const bool shrank = review_lost_lead();
  return review_given_up_leads() || shrank;
}

// Only what the node's time has lost counts. A lead also ends when peers that were behind are set right.
bool ClockLog::review_given_up_leads() {
  if (unreviewed_setting_ == Duration::min()) return false;
  const Duration setting = clock_.node().setting();
  if (setting + parts_.spec.max_skew >= unreviewed_setting_) return false;
  unreviewed_setting_ = setting;
  const Duration present = clock_.lead();
  const Duration most = highest_setting_ - setting + present;
  bool added = false;
  for (const history::Lead& lead : parts_.tables.leads.of_own_channels()) {
    if (lead.by != forever && lead.by > close_to(present))
      added |= leads_.add({lead.through, std::min(lead.by, most)});
  }
  return added;
}

bool ClockLog::feeds_sink(Channel channel) const {
  return std::ranges::any_of(parts_.state.channels[channel].readers, [this](const order::Reader& reader) {
    return is_sink(parts_.state.members[reader.federate]);
  });
}

// A channel's tags rise, so each mark spares what is saved from now on.
void ClockLog::doubt_waiting_messages() {
  const Channel own_channels = parts_.spec.own_channels();
  for (const order::Member& member : parts_.state.members) {
    if (!is_sink(member)) continue;
    for (const order::Input& input : member.inputs) {
      if (input.queue.empty()) continue;
      const Tag next = input.channel < own_channels
                           ? parts_.state.members[parts_.state.channels[input.channel].writer].floor
                           : parts_.tables.next_arrivals[input.channel - own_channels];
      const Time last = next.microstep > 0 ? next.time : next.time - Duration{1};
      if (last > parts_.engine.now()) adopt({.through = last, .channel = input.channel});
    }
  }
}

void ClockLog::doubt_early_messages(const InboundLinkSpec& link, Time sent, ByteView messages) {
  history::scan_records(messages, [&](const history::Arrive& message) {
    if (message.tag.time <= sent || message.channel >= link.imports.size()) return;
    const Channel channel = link.first_channel + message.channel;
    if (feeds_sink(channel)) adopt({.through = message.tag.time, .channel = channel});
  });
}

void ClockLog::hear(ShardId from, const history::Passage& passage, std::span<const history::Lead> told,
                    ByteView messages) {
  clock_.hear(parts_.spec, from, passage, messages);
  if (!has_sinks_ || messages.empty()) return;
  const Duration lead = lead_of_sender(passage) + clock_.lead();
  const bool in_doubt = clock_.ages().may_predate_outage(from, passage.sent);
  if (lead <= parts_.spec.max_skew && told.empty() && !in_doubt) return;

  const auto spec = std::ranges::find(parts_.spec.inbound, from, &InboundLinkSpec::from);
  const auto link = static_cast<std::uint32_t>(spec - parts_.spec.inbound.begin());
  for (const history::Lead& earlier : told) take_told_lead(earlier, link);
  if (in_doubt) doubt_early_messages(*spec, passage.sent, messages);
  if (lead <= parts_.spec.max_skew) return;
  Time newest = Time::min();
  history::scan_records(messages,
                        [&](const history::Arrive& message) { newest = std::max(newest, message.tag.time); });
  bequeath({std::min(newest, passage.sent), lead, link});
}

HostClock::Lag ClockLog::lag_of(const InputSpec& input, Time tagged, Time now) const {
  const Time made = tagged - input.delay.after;
  const auto find_in = [&](const LeadBook& book) {
    return made > book.last_affected() ? LeadBook::Found{}
                                       : book.find(link_of(parts_.spec, input.channel), input.channel, made);
  };
  const LeadBook::Found lead = find_in(leads_);
  const HostClock::Lag lag =
      clock_.lag_of(parts_.spec, input, tagged, now, std::max(lead.by, find_in(lost_).by));
  return {lag.known, lag.may_be_more || lead.may_be_more};
}

}  // namespace tw::shard
