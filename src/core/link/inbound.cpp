#include "link/inbound.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "base/overloaded.hpp"
#include "order/overtaking.hpp"

namespace tw::link {
namespace {

using namespace std::chrono_literals;

constexpr Duration first_retry = 10ms;
/// While parcels go the other way at least this often, acknowledgements share their packets.
constexpr Duration wait_for_company = 20ms;
constexpr std::uint64_t ack_bytes = 512 * std::uint64_t{1024};

void check_anchor(const history::Anchor& anchor) {
  constexpr std::size_t most_hosts = 8;
  // Sums of a few such cannot overflow.
  const auto is_sane = [](Duration time) {
    constexpr Duration longest = std::chrono::years{60};
    return -longest < time && time < longest;
  };
  if (anchor.hosts.size() > most_hosts ||
      !std::ranges::all_of(anchor.hosts, is_sane, &history::HostSetting::least) ||
      anchor.inherited_lead < Duration{})
    throw DecodeError("a parcel's anchor is out of range");
}

}  // namespace

Inbound::Inbound(const ShardSpec& shard, std::uint32_t link, Epoch epoch, history::LinkPosition& position,
                 std::span<Tag> next_tags, history::Ranges& overtaken, order::Engine& engine, Wire& wire)
    : spec_(shard.inbound[link]),
      link_(link),
      position_(position),
      repeats_(next_tags),
      overtaken_(overtaken),
      engine_(engine),
      wire_(wire),
      search_(calls_one_copy(shard)),
      overtakable_(spec_.imports.size()),
      session_{epoch, 0},
      seen_(position.committed()) {
  if (position.repeating) repeats_.expect();
  for (Channel channel = 0; channel < overtakable_.size(); ++channel)
    overtakable_[channel] = order::goes_on_without(engine.state(), spec_.first_channel + channel);
  if (!overtaken_.empty()) tell_readers(true);
  start_over(Duration::min());
}

void Inbound::tell_readers(bool overtaken) {
  for (Channel channel = 0; channel < overtakable_.size(); ++channel) {
    if (overtakable_[channel]) engine_.frontiers().set_overtaken(spec_.first_channel + channel, overtaken);
  }
}

void Inbound::set_overtaken(const history::Ranges& ranges) {
  if (ranges.empty() != overtaken_.empty()) tell_readers(!ranges.empty());
  overtaken_ = ranges;
}

// It may rest on work that is not committed: so does whatever this leader logs because of it.
Time Inbound::closed_before() const {
  // A shard that is far behind has no fresh work to protect, and its senders would have to read their disks.
  if (position_.repeating || engine_.is_far_behind()) return Time::min();
  Time closed = forever;
  for (Channel channel = 0; channel < overtakable_.size(); ++channel) {
    if (overtakable_[channel])
      closed = std::min(closed, order::closed_before(engine_.state(), spec_.first_channel + channel));
  }
  return closed == forever ? Time::min() : closed - long_outage;
}

void Inbound::start_over(Duration now) {
  ++session_.attempt;
  sender_.reset();
  serial_ = 0;
  bytes_ = 0;
  // The next sender may have other entries under the same indexes, and must not hear that they are clear.
  unsealed_ = false;
  subscribe_at_ = now;
  retry_ = first_retry;
}

void Inbound::receive(WorkerAddress from, const Parcel& parcel, ByteView messages,
                      const history::Passage& passage, Duration now) {
  if (parcel.session != session_ || parcel.sender < sender_epoch_) return;
  search_.point_at(from);
  if (sender_ && (from != *sender_ || parcel.sender != sender_epoch_)) return start_over(now);
  if (parcel.serial <= serial_) return;
  if (parcel.serial != serial_ + 1) return start_over(now);
  check(parcel, messages);
  sender_ = from;
  sender_epoch_ = parcel.sender;
  serial_ = parcel.serial;
  heard_at_ = now;
  silent_ = false;
  accept(parcel, messages, passage);
}

void Inbound::check(const Parcel& parcel, ByteView messages) const {
  const std::size_t channels = spec_.imports.size();
  if (parcel.repays ? overtaken_.empty() || !parcel.overtaken
                    : !messages.empty() && !parcel.rewound && parcel.through <= position_.index)
    throw DecodeError("a parcel repeats old messages");
  if (parcel.overtaken) check_ranges(*parcel.overtaken, parcel.through);
  if (parcel.through < position_.committed()) throw DecodeError("a parcel goes back behind a commit");
  for (const FrontierRun& run : parcel.frontiers) {
    if (std::size_t{run.first} + run.count > channels)
      throw DecodeError("a frontier is for no channel of the link");
  }
  std::size_t bytes = 0;
  const auto check_message = [&](const history::Arrive& message) {
    bytes += message.payload.size();
    if (bytes > messages.size()) throw DecodeError("a parcel's messages are larger than the parcel");
    if (message.channel >= channels) throw DecodeError("a message is for no channel of the link");
    if (message.tag < Tag{} || message.tag >= Tag::never()) throw DecodeError("a message has no valid tag");
    if (parcel.repays &&
        message.tag.time >= order::closed_before(engine_.state(), spec_.first_channel + message.channel))
      throw DecodeError("a message was overtaken, though its tag was still open");
  };
  history::scan_records(
      messages, Overloaded{check_message, [](const history::Anchor& anchor) { check_anchor(anchor); }});
}

void Inbound::accept(const Parcel& parcel, ByteView messages, history::Passage passage) {
  if (parcel.overtaken) {
    engine_.note(history::Overtaken{link_, *parcel.overtaken, parcel.repays});
    set_overtaken(*parcel.overtaken);
  }
  if (parcel.repays) repayment_ = Repayment::accepted;
  if (parcel.rewound) repeats_.expect();
  if (!messages.empty()) {
    const auto arrive = [&](const history::Arrive& message) {
      const Tag tag{message.tag.time, message.tag.microstep};  // Field by field: see base/tags.hpp.
      if (repeats_.admit(message.channel, tag, parcel.repays))
        engine_.arrive(spec_.first_channel + message.channel, tag, message.payload);
    };
    const auto backdate = [&, sent = passage.sent](const history::ClockReading& ready) {
      passage.sent = std::clamp(ready.now, std::min(Time{}, sent), sent);
      engine_.set_passage(passage);
    };
    const auto anchor = [&](const history::Anchor& told) { wire_.hear_anchor(link_, told); };
    engine_.set_passage(passage);
    history::scan_records(messages, Overloaded{arrive, backdate, anchor});
    engine_.set_passage(std::nullopt);
  }
  for (const FrontierRun& run : parcel.frontiers) {
    for (std::uint32_t i = 0; i < run.count; ++i) {
      engine_.hear_frontier(spec_.first_channel + run.first + i, run.frontier);
      repeats_.hear_frontier(run.first + i, run.frontier);
    }
  }
  if (!messages.empty() || parcel.overtaken || parcel.rewound || position_.repeating != repeats_.expected())
    record_position(parcel);
  for (const order::LoopReport& report : parcel.loop_reports) engine_.frontiers().hear(spec_.from, report);
  through_ = parcel.through;
  seen_ = std::max(seen_, parcel.through);
  bytes_ += messages.size();
  unsealed_ = true;
}

void Inbound::record_position(const Parcel& parcel) {
  position_ = {link_, parcel.through, 0, parcel.term, parcel.rewound || repeats_.expected()};
  engine_.note(position_);
}

void Inbound::receive(WorkerAddress from, const Hello& hello, Duration now) {
  if (hello.sender >= sender_epoch_) search_.point_at(from);
  if (!sender_) {
    subscribe_at_ = now;
  } else if (hello.sender > sender_epoch_) {
    start_over(now);
  }
}

void Inbound::receive(const Ahead& ahead) {
  if (ahead.term < position_.term) return;
  history::Range lost{position_.index, ahead.receipt.position};
  if (lost.through <= lost.after && !overtaken_.empty())
    lost = {overtaken_.front().after, ahead.receipt.clear};
  if (lost.through > lost.after) {
    wire_.found_behind(
        fmt::format("it had acknowledged entries {} to {} of shard {}, and no longer has their messages",
                    lost.after + 1, lost.through, spec_.from));
  } else if (ahead.receiver > session_.receiver) {
    wire_.found_behind(fmt::format("shard {} has seen its entries {} to {}, and it no longer has them",
                                   spec_.from, session_.receiver, ahead.receiver));
  }
}

void Inbound::reconnected(WorkerAddress peer, Duration now) {
  const bool concerned =
      sender_ ? *sender_ == peer : std::ranges::find(spec_.copies, peer) != spec_.copies.end();
  if (concerned) start_over(now);
}

void Inbound::sealed(Index index) {
  if (!std::exchange(unsealed_, false)) return;
  if (pending_.empty() || pending_.back().index != index) pending_.push_back({index});
  pending_.back().ack = {
      session_, {position_.index, overtaken_.empty() ? through_ : overtaken_.front().after}, bytes_};
  pending_.back().repaid |= repayment_ == Repayment::accepted;
}

bool Inbound::invite_repayment() {
  if (repayment_ != Repayment::committed) return false;
  repayment_ = Repayment::invited;
  return true;
}

std::optional<Full> Inbound::full() const {
  std::optional<Full> told = full_;
  // Overtaken messages can hold a frontier back.
  if (told && !overtaken_.empty()) told->holds_link = false;
  return told;
}

Duration Inbound::subscribe(Duration now) {
  if (now < subscribe_at_) return subscribe_at_;
  Subscribe request{session_, position_, seen_, overtaken_, {}, closed_before(), full()};
  if (overtakable_.any()) boost::to_block_range(overtakable_, std::back_inserter(request.overtakable));
  for (const WorkerAddress copy : search_.callees(spec_.copies, retry_))
    wire_.send(copy, spec_.from, request);
  subscribe_at_ = now + retry_;
  retry_ = std::min(2 * retry_, keepalive);
  return subscribe_at_;
}

// A large parcel may be on its way over a slow line, and a new session would begin it again. So the session
// stays: a loss or another sender shows in the parcel that answers the Subscribe.
Duration Inbound::watch_silence(Duration now) {
  if (now < heard_at_ + silence_limit) return heard_at_ + silence_limit;
  if (!std::exchange(silent_, true)) {
    subscribe_at_ = now;
    retry_ = first_retry;
  }
  return subscribe(now);
}

Duration Inbound::poll(Index committed, bool stopping, Duration now) {
  const bool company = std::exchange(company_, false);
  if (company) company_at_ = now;
  for (; !pending_.empty() && pending_.front().index <= committed; pending_.pop_front()) {
    committed_ = pending_.front().ack;
    if (pending_.front().repaid) repayment_ = Repayment::committed;
  }
  Ack ack = committed_;
  ack.full = full();
  if (!sender_) return subscribe(now);
  const Duration watch_at = watch_silence(now);
  if (committed_.session != session_) return watch_at;
  const auto due = [&] {
    if (acknowledged_.session != session_ || ack.bytes - acknowledged_.bytes >= ack_bytes ||
        repayment_ == Repayment::invited)
      return now;
    const bool is_news = ack.bytes != acknowledged_.bytes || ack.full != acknowledged_.full;
    if (is_news && stopping) return now;
    const Duration wanted = acknowledged_at_ + (is_news ? ack_delay : keepalive);
    return company ? wanted : std::max(wanted, company_at_ + wait_for_company);
  };
  if (now >= due()) {
    ack.closed_before = closed_before();
    ack.sender = sender_epoch_;
    if (const Time next = engine_.next_event(); next < engine_.now())
      ack.tick_lateness = engine_.now() - next;
    wire_.send(*sender_, spec_.from, ack);
    if (repayment_ != Repayment::accepted) repayment_ = Repayment::none;
    acknowledged_ = ack;
    acknowledged_at_ = now;
  }
  return std::min(due(), watch_at);
}

}  // namespace tw::link
