#include "shard/clock/ages.hpp"

namespace tw::shard {
namespace {

using namespace std::chrono_literals;
using history::Anchor;
using history::HostSetting;

/// While the clock is behind a port's floor, its stamps creep on from the ceiling by less than this.
constexpr Duration creep_of_stamps = 1ms;
constexpr Duration between_anchor_reviews = 100ms;
constexpr Duration between_prunings = 1s;

/// A lead that dwindles has hundreds of anchors, so neighbours within an eighth are told as one.
void add_lead(std::vector<protocol::EarlierLead>& leads, const protocol::EarlierLead& lead) {
  if (leads.empty() || leads.back().through != lead.after || lead.by > leads.back().by ||
      lead.by < leads.back().by - leads.back().by / 8)
    return leads.push_back(lead);
  leads.back().through = lead.through;
}

}  // namespace

Ages::Ages(const LeaderParts& parts, skew::AnchorBook& anchors, HostClock& clock, Time logged)
    : parts_(parts),
      book_(anchors),
      clock_(clock),
      grain_(std::max<Duration>(parts.spec.max_skew, 1ms)),
      updated_at_(logged),
      measured_(book_.sources()) {
  const Time now = parts.engine.now();
  Anchor anchor = review_clock();
  anchor.goes_on_from_log = logged > now + grain_ || clock.ahead_of_wall() > grain_;
  const Time reached =
      std::max({now, logged, parts.state.ceiling + creep_of_stamps, book_.own().back().inherited_through});
  succeed(std::move(anchor), logged == Time::min() ? logged : reached, logged);
  updated_at_ = now;
}

Anchor Ages::review_clock() {
  Anchor anchor =
      clock_.boots().anchor(clock_.boot_setting(), parts_.spec.copies, grain_, clock_.since_boot());
  is_agreed_ = anchor.agreed =
      (anchor.agreed || !clock_.node().has_peers()) && clock_.ahead_of_wall() <= grain_;
  return anchor;
}

bool Ages::says_more(const Anchor& anchor) const {
  const Anchor& last = book_.own().back();
  const auto is_news = [&](const HostSetting& host) {
    const auto known = std::ranges::find(last.hosts, host.boot, &HostSetting::boot);
    return known == last.hosts.end() || host.least > known->least + grain_;
  };
  return (anchor.agreed && !last.agreed) || anchor.ahead_of_peers > last.ahead_of_peers + grain_ ||
         std::ranges::any_of(anchor.hosts, is_news) || setting_of(last) > clock_.boot_setting() + grain_;
}

void Ages::succeed(Anchor anchor, Time through, Time sample) {
  const Anchor& last = book_.own().back();
  std::optional<Duration> setting = setting_of(last);
  // A leader that has heard no peer yet must not condemn for good the ticks that it is about to make.
  if (!setting && last.agreed && !anchor.goes_on_from_log) setting = clock_.boot_setting();
  if (const Duration lead = lead_of(last, setting, sample); lead > grain_ && through != Time::min()) {
    anchor.inherited_through = through;
    anchor.inherited_lead = lead;
  }
  anchor.entry = parts_.gate.open_index();
  anchor.after = updated_at_;
  log(anchor);
}

void Ages::log(const Anchor& anchor) {
  parts_.note(anchor);
  book_.add(anchor);
}

void Ages::update() {
  const Time now = parts_.engine.now();
  const Anchor& last = book_.own().back();
  const bool moved = std::chrono::abs(clock_.boot_setting() - last.hosts.front().least) > grain_;
  // A stopped shard's log stays as still as it can.
  const bool stopped = parts_.state.stop && now > parts_.state.stop->time;
  if (moved || now >= review_at_) {
    review_at_ = now + between_anchor_reviews;
    if (Anchor anchor = review_clock(); (moved || !stopped) && says_more(anchor))
      succeed(std::move(anchor), last.inherited_through, last.inherited_through);
  }
  updated_at_ = now;
  if (now < forget_at_) return;
  forget_at_ = now + between_prunings;
  forget_what_is_delivered();
}

// A message that has left its queue may be given again, until the sinks have got past that entry.
void Ages::forget_what_is_delivered() {
  const order::State& state = parts_.state;
  const history::SinkPlaces& places = parts_.tables.sink_places;
  if (std::max(parts_.tables.sinks_done, places.through) >= dequeued_by_) {
    const auto is_failing = [&](const order::Reader& reader) {
      return std::ranges::binary_search(places.behind, reader.federate, {}, &history::SinkPlace::sink);
    };
    for (const history::AnchorMark& mark : dequeued_) {
      if (std::ranges::none_of(state.channels[mark.channel].readers, is_failing))
        book_.forget_before(mark.channel, mark.from);
    }
    dequeued_ = book_.latest_changes();
    dequeued_by_ = parts_.gate.open_index();
    for (history::AnchorMark& mark : dequeued_) {
      for (const order::Reader& reader : state.channels[mark.channel].readers) {
        const order::Member& member = state.members[reader.federate];
        if (member.type->kind != abi::Kind::sink) continue;
        const Time queued = reader.input->queue.next_tag().time - reader.delay.after;
        mark.from = member.latecomers.empty() ? std::min(mark.from, queued) : Time::min();
      }
    }
  }
  book_.prune(parts_.log.first());
}

Anchor Ages::pass_on(const Anchor& anchor) const {
  Anchor passed = anchor.portable();
  const history::BootId own = clock_.boots().own();
  const std::optional<Duration> setting = setting_of(anchor);
  if (setting && std::ranges::count(anchor.hosts, own, &HostSetting::boot) == 0)
    passed.hosts.push_back({own, *setting});
  return passed;
}

void Ages::tell(Index entry, std::optional<std::uint64_t>& told, history::Writer& messages) const {
  const Anchor& anchor = book_.of_entry(entry);
  if (std::exchange(told, anchor.number) != anchor.number) messages.note(pass_on(anchor));
}

void Ages::hear(std::uint32_t link, const Anchor& anchor) {
  if (!book_.link_feeds_sink(link)) return;
  Anchor heard = pass_on(anchor);
  heard.link = link;
  log(heard);
}

std::optional<Duration> Ages::setting_of(const Anchor& anchor) const {
  return clock_.boots().setting_of(anchor, clock_.since_boot());
}

Duration Ages::lead_of(const Anchor& anchor, std::optional<Duration> setting, Time tag) const {
  if (!setting && !(anchor.agreed && is_agreed_)) return forever;
  const Duration lead = setting ? *setting - clock_.boot_setting() : Duration{};
  return tag <= anchor.inherited_through ? later_by(lead, anchor.inherited_lead) : lead;
}

Lag Ages::lag_of(const InputSpec& input, Time tagged, Time now) const {
  const Time sent = tagged - input.delay.after;
  const auto [anchor, source, early] = book_.find(input.channel, sent);
  Measured& measured = measured_[source];
  if (measured.number != anchor.number || measured.revision != clock_.boots().revision())
    measured = {anchor.number, clock_.boots().revision(), setting_of(anchor)};

  const Duration by_tag = now + clock_.behind_peers() - tagged;
  const Duration lead = lead_of(anchor, measured.setting, sent);
  if (lead == forever) return {by_tag, true};
  // While it was meant to wait, the time may have run slow on purpose. That excuses no lead over peers.
  const Duration slew = skew::slew_in(later_by(early, input.delay.after));
  const Duration hidden = std::max(lead - slew, std::min(lead, anchor.ahead_of_peers));
  return {hidden > grain_ ? std::max(by_tag, later_by(now - tagged, hidden)) : by_tag};
}

std::vector<protocol::EarlierLead> Ages::earlier_leads() const {
  std::vector<protocol::EarlierLead> leads;
  const Time now = parts_.engine.now();
  for (const Anchor& anchor : book_.own()) {
    for (const Time through : {anchor.inherited_through, anchor.through}) {
      // A client measures the present setting for itself.
      if (through <= anchor.after || through == forever) continue;
      const Duration lead = lead_of(anchor, setting_of(anchor), through);
      // An anchor ends once the setting has moved by a grain.
      if (lead > 2 * grain_ + skew::slew_in(now - through)) add_lead(leads, {anchor.after, through, lead});
    }
  }
  return leads;
}

}  // namespace tw::shard
