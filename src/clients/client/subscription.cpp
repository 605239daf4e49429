#include "client/subscription.hpp"

#include <xxhash.h>

#include <boost/container/devector.hpp>
#include <condition_variable>
#include <list>
#include <mutex>
#include <new>
#include <set>

#include "base/overloaded.hpp"
#include "client/cursor_text.hpp"
#include "client/give_up.hpp"
#include "client/known_names.hpp"
#include "client/piecemeal.hpp"
#include "client/shared_releases.hpp"
#include "client/source_list.hpp"
#include "client/subscription_lane.hpp"
#include "protocol/client_frames.hpp"

namespace tw::client {
namespace {

using namespace std::chrono_literals;

constexpr Duration resubscribe_after_refusal = 100ms;
/// How long a leader may stay up after the word that nodes are exiting, before its stream counts as ended.
constexpr Duration exit_grace = 3s;

std::optional<protocol::Ticket> ticket_of(const std::optional<Seat>& seat) {
  return seat ? std::optional{protocol::Ticket{seat->pool, seat->holder, seat->since}} : std::nullopt;
}

std::vector<std::string> patterns_of(const SubscriptionOptions& options) {
  std::vector<std::string> patterns = options.ports;
  if (!options.seat) return patterns;
  for (std::string& pattern : patterns) pattern = options.seat->name_of(pattern);
  return patterns;
}

class ShardSubscription final : public PiecemealSubscription {
 public:
  ShardSubscription(std::shared_ptr<Hub> hub, SubscriptionOptions options, const protocol::Ports& ports,
                    const Facts& declared)
      : hub_(std::move(hub)), options_(std::move(options)), sources_(ports, declared) {
    lay_out(ports);
    if (!options_.timed_for.empty()) releases_ = SharedReleases::of(*hub_, options_.timed_for);
    if (!options_.cursor.empty()) {
      taken_ = parse_cursor(options_.cursor, fingerprint_, lanes_.size());
      for (std::size_t lane = 0; lane < lanes_.size(); ++lane) lanes_[lane].received = taken_[lane];
    }
    hub_->run([&] { connect(); });
  }

  ~ShardSubscription() override {
    std::unique_lock lock(mutex_);
    failure_ = "the subscription is closed";
    std::jthread crossing = std::move(crossing_);
    lock.unlock();
    crossing = {};
    hub_->run([&] {
      hub_->listen_for_exit(this, nullptr);
      exit_alarm_.reset();
      lanes_.clear();
    });
  }

  /// A child of `fork` leaves it as it is.
  static void operator delete(ShardSubscription* self, std::destroying_delete_t /*unused*/) {
    if (!self->hub_->home().is_this_one()) return;
    self->~ShardSubscription();
    ::operator delete(self);
  }

  void wait_until_begun() {
    std::unique_lock lock = enter();
    // A cursor must not stand for "the oldest", which will be another message by the time that it is used.
    const auto has_begun = [](const ShardFeed& lane) {
      return lane.is_former || (lane.begun && lane.received != protocol::earliest_cursor);
    };
    for (auto lane = lanes_.begin(); lane != lanes_.end(); lane = std::ranges::find_if_not(lanes_, has_begun))
      wait(lock, *lane, [&] { return has_begun(*lane); });
  }

  void wait_until_any_has_begun() {
    std::unique_lock lock = enter();
    wait(lock, lanes_.front(), [&] { return std::ranges::any_of(lanes_, &ShardFeed::begun); });
  }

  [[nodiscard]] bool has_begun() const override {
    const std::unique_lock lock = enter();
    if (refused_to_begin_) throw ClientError(*failure_);
    return std::ranges::all_of(lanes_, &ShardFeed::begun);
  }

  [[nodiscard]] std::uint32_t generation() const override {
    const std::unique_lock lock = enter();
    return generation_;
  }

  [[nodiscard]] Places first_places() const override {
    const std::unique_lock lock = enter();
    return first_places_;
  }

  [[nodiscard]] const std::vector<Source>& sources() const override {
    const std::unique_lock lock = enter();
    return sources_.all();
  }

  std::shared_ptr<Enumerators> enumerators_of(const Source& source) override {
    const std::scoped_lock lock(mutex_);
    return sources_.enumerators_of(source, generation_in_hand_, hub_.shared());
  }

  std::optional<Received> next(Duration wait) override {
    if (wait <= Duration{} && home_.is_this_one() && steady_now() < quiet_until_.load()) return std::nullopt;
    std::unique_lock lock = enter();
    if (!await_message(lock, wait)) return std::nullopt;
    return take_message(arrivals_.front());
  }

  std::vector<Received> peek(std::size_t most, Duration wait) override {
    std::vector<Received> messages;
    std::unique_lock lock = enter();
    if (!await_message(lock, wait)) return messages;
    for (auto arrival = arrivals_.begin(); arrival != arrivals_.end() && messages.size() < most; ++arrival) {
      if (arrival->gap) break;
      ByteView rest = ByteView{arrival->messages}.subspan(arrival->read);
      while (!rest.empty() && messages.size() < most)
        messages.push_back(received(*arrival, protocol::take_message(rest)));
    }
    return messages;
  }

  [[nodiscard]] bool ended() const override {
    const std::unique_lock lock = enter();
    return ended_lanes_ == lanes_.size() && arrivals_.empty() && !failure_;
  }

  [[nodiscard]] std::string cursor() const override {
    const std::unique_lock lock = enter();
    return cursor_text(fingerprint_, taken_);
  }

  MessageGap take_gap() override {
    const std::unique_lock lock = enter();
    return std::exchange(gap_, {});
  }

  void acknowledge() override {
    if (options_.durable.empty()) throw ClientError("only a durable subscriber can acknowledge");
    const std::unique_lock lock = enter();
    for (const std::uint32_t source : unacknowledged_sources_) {
      SourceMarks& marks = marks_[source];
      if (std::exchange(marks.acknowledged_before, unread_from_[source]) < marks.repeats_before)
        marks.lane->acknowledges_repeats = true;
    }
    unacknowledged_sources_.clear();
    for (ShardFeed& lane : lanes_) {
      if (!lane.begun && former_lanes_.empty()) continue;  // It has no place yet.
      lane.to_acknowledge = std::max(lane.to_acknowledge, std::optional{taken_[index_of(lane)]});
      acknowledge_repeats(lane);
    }
    boost::asio::post(hub_->io(), [this] {
      const std::scoped_lock held(mutex_);
      for (ShardFeed& lane : lanes_) send_acknowledgement(lane);
    });
  }

  void flush() override {
    std::unique_lock lock = enter();
    while (true) {
      const auto lane = std::ranges::find_if(lanes_, &ShardFeed::owes_acknowledgement);
      if (lane == lanes_.end()) break;
      // The answer is behind whatever the node has already sent, so that must be let in.
      flushing_ = true;
      resume(*lane);
      wait(lock, *lane, [&] { return !lane->owes_acknowledgement(); });
    }
    if (has_read_beyond_cursors())
      throw Unavailable(
          "a change has put unread messages before some that were acknowledged. Read on, and acknowledge "
          "again");
  }

 private:
  void lay_out(const protocol::Ports& ports) {
    const SourceList::Places places = sources_.places_of(ports);
    writers_.resize(sources_.all().size());
    std::set<ShardId> with_ingress;
    for (const protocol::PortEntry& port : ports.ports) {
      if (!places.contains(port.shard) || !places.at(port.shard).contains(port.channel)) continue;
      writers_[places.at(port.shard).at(port.channel)] = {port.shard, port.federate};
      if (port.ingress != protocol::Ingress::no || port.name.ends_with(".presence"))
        with_ingress.insert(port.shard);
    }
    unread_from_.resize(sources_.all().size());
    marks_.resize(sources_.all().size());
    Bytes identity = to_bytes(std::array{hub_->topology().federation, hub_->topology().plan});
    lanes_.reserve(places.size());
    for (const auto& [shard, channels] : places) {
      ShardFeed& lane = lanes_.emplace_back();
      lane.generation = generation_;
      lane.shard = shard;
      lane.reads_ingress = with_ingress.contains(shard);
      for (const auto& [channel, position] : channels) {
        lane.channels.push_back(channel);
        lane.sources[channel] = &sources_.all()[position];
        marks_[position].lane = &lane;
      }
      encode(identity, shard);
      encode(identity, lane.channels);
    }
    fingerprint_ = XXH3_64bits(identity.data(), identity.size());
    taken_.resize(lanes_.size());
  }

  [[nodiscard]] std::unique_lock<std::mutex> enter() const {
    hub_->require_home();
    return std::unique_lock(mutex_);
  }

  // These carry it on after `apply --stop`.

  void begin_to_cross() {
    const std::scoped_lock lock(mutex_);
    if (failure_ || std::exchange(is_crossing_, true)) return;
    crossing_ = keep_trying(
        [this] {
          return (!options_.durable.empty() || !has_unread()) &&
                 hub_->with_current([this](Hub& hub) { return cross(hub); });
        },
        [this](const std::string& cause) {
          const std::scoped_lock held(mutex_);
          failure_ = cause;
          changed_.notify_all();
        });
  }

  [[nodiscard]] bool has_unread() const {
    const std::scoped_lock lock(mutex_);
    return std::ranges::any_of(arrivals_,
                               [](const Arrival& each) { return each.read < each.messages.size(); });
  }

  /// Returns false until the user has read all that came before the latest generation. A durable subscriber
  /// does not wait for that, since its user may be waiting in `flush`.
  bool cross(Hub& latest) {
    hub_->run([&] {
      const std::scoped_lock lock(mutex_);
      if (exit_alarm_) throw ClientError(outdated_client);
      hub_->listen_for_exit(this, nullptr);
      for (ShardFeed& lane : lanes_) {
        lane.link.reset();
        lane.lost_at = lane.lost_at.value_or(steady_now());
      }
    });
    const protocol::GenerationEnded end = latest.end_of(generation_, {});
    if (!options_.durable.empty()) {
      const protocol::Ports found = find_again(latest, protocol::FindSubscriber{options_.durable});
      const std::vector<Index> starts = latest.end_of(latest.topology().generation - 1, {}).next_starts;
      const std::set<std::string> lasted = read_throughout(latest, found);
      return hub_->run([&] { return move_lanes(latest, found, starts, lasted); });
    }
    for (ShardFeed& lane : lanes_) {
      if (!read_to_the_end(latest, lane, end)) return false;
    }
    if (has_unread()) return false;
    const protocol::FindPorts wanted{patterns_of(options_)};
    const protocol::Ports found = generation_ + 1 == latest.topology().generation
                                      ? find_again(latest, wanted)
                                      : latest.find_ended_ports({generation_ + 1, wanted});
    return hub_->run([&] { return move_lanes(latest, found, end.next_starts); });
  }

  protocol::Ports find_again(Hub& latest, const protocol::Question& question) const {
    protocol::Ports found = latest.find_ports(question, nullptr, {});
    return sources_.needs_all_names(found) ? require_all_names(latest, question) : std::move(found);
  }

  /// Those of the durable subscriber's outputs that it also had in each generation that it has missed.
  std::set<std::string> read_throughout(Hub& latest, const protocol::Ports& found) const {
    std::set<std::string> names;
    for (const protocol::PortEntry& port : found.ports) names.insert(port.name);
    for (std::uint32_t missed = generation_ + 1; missed < latest.topology().generation; ++missed) {
      std::set<std::string> later = std::exchange(names, {});
      const protocol::Ports then = latest.find_ended_ports({missed, {}, options_.durable});
      for (const protocol::PortEntry& port : then.ports) names.insert(later.extract(port.name));
    }
    return names;
  }

  /// Returns false if the user must read first.
  bool read_to_the_end(Hub& latest, ShardFeed& lane, const protocol::GenerationEnded& end) {
    if (!lane.received || lane.received == protocol::earliest_cursor) return true;
    if (options_.seat && lane.at_stop < end.stop) throw ClientError(outdated_client);
    while (lane.at_stop < end.stop ||
           (lane.reads_ingress && lane.received->index <= end.logs.at(lane.shard).last)) {
      if (has_unread() || thread_gives_up.stop_requested()) return false;
      protocol::Messages missed =
          latest.read_missed({generation_, lane.shard, lane.channels, *lane.received});
      // They may be of another holder's tenure.
      if (options_.seat && !missed.messages.empty()) throw ClientError(outdated_client);
      const Bytes frame = to_bytes(protocol::Reply{std::move(missed)});
      hub_->run([&] { on_messages(lane, frame); });
    }
    return true;
  }

  /// A durable subscriber goes to the latest generation, and any other to the next. That has nothing new
  /// before `starts`. Returns whether it is now in the latest.
  bool move_lanes(Hub& latest, const protocol::Ports& found, const std::vector<Index>& starts,
                  const std::set<std::string>& lasted = {}) {
    const bool is_durable = !options_.durable.empty();
    const std::scoped_lock lock(mutex_);
    sources_.follow(found, is_durable);
    if (sources_.places_of(found).empty()) throw ClientError(outdated_client);
    generation_ = is_durable ? latest.topology().generation : generation_ + 1;
    const bool has_crossed = generation_ == latest.topology().generation;
    if (has_crossed) hub_.move_to(latest);
    const bool has_lost_acknowledgement =
        std::ranges::any_of(lanes_, &ShardFeed::owes_acknowledgement) || has_read_beyond_cursors();
    if (is_durable) note_repeats(lasted, has_lost_acknowledgement);
    for (ShardFeed& lane : former_lanes_.emplace_back(std::exchange(lanes_, {}))) lane.is_former = true;
    lay_out(found);
    for (ShardFeed& lane : lanes_) {
      lane.carried_until = Cursor{starts.at(lane.shard)};
      lane.acknowledges_repeats = has_lost_acknowledgement;
      if (!is_durable) lane.received = lane.carried_until;
      taken_[index_of(lane)] = lane.received.value_or(protocol::earliest_cursor);
    }
    releases_.reset();
    is_crossing_ = !has_crossed;
    if (has_crossed) connect();
    changed_.notify_all();
    return has_crossed;
  }

  /// A change sends again what a durable subscriber had not acknowledged, of the outputs that `lasted`.
  void note_repeats(const std::set<std::string>& lasted, bool has_lost_acknowledgement) {
    for (std::uint32_t source = 0; source < marks_.size(); ++source) {
      SourceMarks& marks = marks_[source];
      marks.repeats_before = marks.received_before;
      const bool is_settled = !has_lost_acknowledgement && marks.acknowledged_before == marks.received_before;
      if (is_settled || !lasted.contains(sources_.all()[source].name)) forget_tags(source);
    }
  }

  /// No repeat can come, and a new output of that name may use the same tags again.
  void forget_tags(std::uint32_t source) {
    marks_[source] = {.since = generation_, .lane = marks_[source].lane};
    unread_from_[source] = {};
  }

  [[nodiscard]] Bytes without_repeats(ShardFeed& lane, ByteView messages) {
    Bytes news;
    while (!messages.empty()) {
      const ByteView from = messages;
      const protocol::MessageView message = protocol::take_message(messages);
      const std::uint32_t source = lane.sources.at(message.channel)->index;
      if (message.tag < marks_[source].repeats_before && message.after > lane.carried_until)
        forget_tags(source);
      if (message.tag < marks_[source].repeats_before) {
        lane.repeats.push_back({source, message.tag, lane.last_news, message.after});
      } else {
        append(news, from.first(from.size() - messages.size()));
        lane.last_news = message.after;
      }
    }
    return news;
  }

  void note_received(const ShardFeed& lane, ByteView messages) {
    while (!messages.empty()) {
      const protocol::MessageView message = protocol::take_message(messages);
      marks_[lane.sources.at(message.channel)->index].received_before = message.tag.next();
    }
  }

  void acknowledge_repeats(ShardFeed& lane) const {
    for (; !lane.repeats.empty(); lane.repeats.pop_front()) {
      const Repeat& first = lane.repeats.front();
      if (!is_acknowledged(first) || first.behind > lane.to_acknowledge) return;
      lane.to_acknowledge = std::max(lane.to_acknowledge, std::optional{first.after});
    }
  }

  [[nodiscard]] bool is_acknowledged(const Repeat& repeat) const {
    return repeat.tag < marks_[repeat.source].acknowledged_before;
  }

  /// A change lays messages out output by output, so no cursor may stand for what has been read.
  [[nodiscard]] bool has_read_beyond_cursors() const {
    return std::ranges::any_of(lanes_, [this](const ShardFeed& lane) {
      return std::ranges::any_of(lane.repeats, [this](const Repeat& each) { return is_acknowledged(each); });
    });
  }

  // These run on the user's thread, with the lock held.

  /// Returns whether the first arrival has a message.
  bool await_message(std::unique_lock<std::mutex>& lock, Duration wait) {
    std::optional<Instant> deadline;
    while (true) {
      for (; !arrivals_.empty(); drop_arrival()) {
        if (arrivals_.front().read < arrivals_.front().messages.size()) return true;
      }
      if (!deadline) deadline = instant_in(std::max(wait, Duration{}));
      if (failure_) throw ClientError(*failure_);
      if (ended_lanes_ == lanes_.size()) return false;
      const Instant now = steady_now();
      if (now >= next_check_) check_leaders(lock, now);
      quiet_until_ = next_check_;
      if (now >= deadline) return false;
      changed_.wait_until(lock, std::min(*deadline, next_check_));
    }
  }

  [[nodiscard]] Received received(const Arrival& arrival, const protocol::MessageView& view) const {
    return {arrival.lane->sources.at(view.channel), view.tag, copy_of(view.payload)};
  }

  Received take_message(Arrival& arrival) {
    ByteView rest = ByteView{arrival.messages}.subspan(arrival.read);
    const protocol::MessageView view = protocol::take_message(rest);
    Received message = received(arrival, view);
    generation_in_hand_ = arrival.lane->generation;
    arrival.read = arrival.messages.size() - rest.size();
    if (!arrival.lane->is_former) taken_[index_of(*arrival.lane)] = view.after;
    if (releases_) record_release(message);
    const std::uint32_t source = message.source->index;
    if (arrival.lane->is_former && arrival.lane->generation < marks_[source].since) return message;
    if (!options_.durable.empty() && unread_from_[source] == marks_[source].acknowledged_before)
      unacknowledged_sources_.push_back(source);
    unread_from_[source] = view.tag.next();
    return message;
  }

  void drop_arrival() {
    const Arrival& arrival = arrivals_.front();
    ShardFeed& lane = *arrival.lane;
    if (!lane.is_former) taken_[index_of(lane)] = arrival.after;
    gap_.add(arrival.gap);
    lane.queued_bytes -= arrival.bytes();
    arrivals_.pop_front();
    if (lane.queued_bytes <= options_.window_bytes / 2) resume(lane);
  }

  void record_release(const Received& message) {
    const auto [shard, federate] = writers_[message.source->index];
    const Time now = std::chrono::system_clock::now().time_since_epoch() - hub_->topology().origin;
    releases_->record({shard, federate, message.tag.time, now});
  }

  void resume(ShardFeed& lane) {
    if (!std::exchange(lane.paused, false)) return;
    boost::asio::post(hub_->io(), [&lane] {
      if (lane.link && lane.link->leader() != nullptr) lane.link->leader()->pause(false);
    });
  }

  template <class Predicate>
  void wait(std::unique_lock<std::mutex>& lock, const ShardFeed& lane, Predicate done) {
    hub_->within_timeout(changed_, lock, [&] { return done() || failure_ || lane.ended; });
    flushing_ = false;
    if (done()) return;
    if (failure_) throw ClientError(*failure_);
    if (lane.ended) throw Unavailable("the federation has stopped");
    give_up(lock, lane);
  }

  void check_leaders(std::unique_lock<std::mutex>& lock, Instant now) {
    next_check_ = now + 100ms;
    for (ShardFeed& lane : lanes_) {
      const Instant since = std::min(lane.lost_at.value_or(now), lane.link ? lane.link->silent_since() : now);
      if (lane.ended || now - std::max(since, lane.given_up_at) < hub_->options().timeout) continue;
      lane.given_up_at = now;
      give_up(lock, lane);
    }
  }

  [[noreturn]] void give_up(std::unique_lock<std::mutex>& lock, const ShardFeed& lane) {
    const std::string refusal = temporary_refusal_;
    lock.unlock();
    throw Unavailable(refusal.empty() ? hub_->run([&] {
      return lane.link ? lane.link->trouble() : std::string{"the federation has just changed"};
    })
                                      : refusal);
  }

  // These run on the hub's thread.

  void connect() {
    for (ShardFeed& lane : lanes_) {
      lane.link = hub_->link_to(lane.shard,
                                {.connected = [this, &lane](const auto&) { subscribe(lane); },
                                 .reply = [this, &lane](auto& reply) { on_reply(lane, reply); },
                                 .messages = [this, &lane](ByteView frame) { on_messages(lane, frame); },
                                 .lost = [this, &lane] { on_lost(lane); }},
                                options_.deadline ? Carrier::line : Carrier::courier);
    }
    if (options_.until_stop)
      hub_->listen_for_exit(this, [this](protocol::StopOutcome stop) { on_exit(stop.tag); });
  }

  void subscribe(ShardFeed& lane) {
    const std::scoped_lock lock(mutex_);
    if (failure_ || lane.ended) return;
    lane.link->send(protocol::Subscribe{
        .channels = options_.durable.empty() ? lane.channels : std::vector<std::uint32_t>{},
        .durable = options_.durable,
        .cursor = lane.received,
        .start = options_.from_start ? protocol::Start::earliest : protocol::Start::now,
        .ticket = ticket_of(options_.seat)});
    if (options_.deadline) lane.link->leader()->set_deadline(*options_.deadline);
  }

  void on_reply(ShardFeed& lane, protocol::Reply& reply) {
    if (const auto* refused = std::get_if<protocol::Refused>(&reply);
        refused != nullptr && refused->reason == outdated_client)
      return begin_to_cross();
    if (const auto* refused = std::get_if<protocol::Refused>(&reply);
        refused != nullptr && refused->temporary) {
      lane.link->reconnect(resubscribe_after_refusal);
      hub_->report(refused->reason);
    }
    std::unique_lock lock(mutex_);
    quiet_until_ = Instant{};
    std::visit(
        Overloaded{[&](protocol::Subscribed& subscribed) { on_subscribed(lane, subscribed.cursor); },
                   [&](protocol::Acknowledged& acknowledged) { on_acknowledged(lane, acknowledged.cursor); },
                   [&](protocol::Skipped& skipped) { on_skipped(lane, skipped); },
                   [&](protocol::Refused& refused) {
                     if (refused.temporary) {
                       temporary_refusal_ = refused.reason;
                     } else {
                       failure_ = refused.reason;
                       refused_to_begin_ = refused_to_begin_ || !lane.begun;
                     }
                   },
                   [](auto&) {}},
        reply);
    lock.unlock();
    changed_.notify_all();
  }

  void on_subscribed(ShardFeed& lane, Cursor cursor) {
    if (!lane.received) lane.received = taken_[index_of(lane)] = cursor;
    first_places_.try_emplace({lane.generation, lane.shard}, cursor);
    lane.begun = true;
    lane.lost_at.reset();
    temporary_refusal_.clear();
    lane.acknowledging = false;
    send_acknowledgement(lane);
  }

  void on_skipped(ShardFeed& lane, const protocol::Skipped& skipped) {
    if (lane.ended || skipped.after <= lane.received) return;
    MessageGap gap = skipped.lost;
    if (const auto earlier = std::exchange(lane.skipped, skipped); earlier && earlier->from == skipped.from) {
      gap.messages -= std::min(gap.messages, earlier->lost.messages);
      // One output's tags only rise.
      if (lane.channels.size() == 1) gap.first = earlier->lost.last.next();
    }
    lane.received = skipped.after;
    arrivals_.push_back({.lane = &lane, .after = skipped.after, .gap = gap});
    lane.queued_bytes += arrivals_.back().bytes();
  }

  void on_messages(ShardFeed& lane, ByteView frame) {
    std::optional<Cursor> before_first;
    std::optional<Cursor> last;
    const protocol::MessagesView batch =
        protocol::view_messages(frame, [&](const protocol::MessageView& message) {
          const auto source = lane.sources.find(message.channel);
          if (source == lane.sources.end())
            throw DecodeError("a message came on a channel that was not asked for");
          if (!last) before_first = {message.after.index, message.after.taken - 1};
          last = message.after;
        });
    Bytes messages = copy_of(batch.messages);
    std::unique_lock lock(mutex_);
    if (lane.ended) return;
    if (!former_lanes_.empty() && !options_.durable.empty()) {
      messages = without_repeats(lane, messages);
      acknowledge_repeats(lane);
      send_acknowledgement(lane);
    }
    if (!options_.durable.empty()) note_received(lane, messages);
    lane.at_stop = batch.at_stop;
    if (!last && batch.after <= lane.received) return;
    if (lane.received == protocol::earliest_cursor)
      taken_[index_of(lane)] = before_first.value_or(batch.after);
    lane.received = std::max(batch.after, last.value_or(batch.after));
    quiet_until_ = Instant{};
    arrivals_.push_back({&lane, std::move(messages), *lane.received});
    lane.queued_bytes += arrivals_.back().bytes();
    if (lane.queued_bytes > options_.window_bytes && !flushing_ && !exit_alarm_ && lane.link) {
      lane.paused = true;
      lane.link->leader()->pause(true);
    }
    lock.unlock();
    if (last && options_.on_arrival) options_.on_arrival();
    changed_.notify_all();
  }

  /// One is under way at a time, so that acknowledging every message costs no more than a commit each round.
  static void send_acknowledgement(ShardFeed& lane) {
    if (lane.acknowledging || lane.to_acknowledge <= lane.acknowledged || lane.lost_at) return;
    lane.acknowledging = true;
    lane.link->send(protocol::Acknowledge{*lane.to_acknowledge});
  }

  static void on_acknowledged(ShardFeed& lane, Cursor cursor) {
    lane.acknowledged = std::max(lane.acknowledged, std::optional{cursor});
    lane.acknowledging = false;
    send_acknowledgement(lane);
  }

  void on_lost(ShardFeed& lane) {
    const std::scoped_lock lock(mutex_);
    if (!lane.lost_at) lane.lost_at = steady_now();
    if (exit_alarm_) end(lane);
  }

  /// What the leaders sent before they exit is still read, so a stream ends when its connection does.
  void on_exit(Tag stop) {
    const std::scoped_lock lock(mutex_);
    if (exit_alarm_) return;
    stop_ = stop;
    exit_alarm_.emplace(hub_->io(), [this] {
      const std::scoped_lock held(mutex_);
      for (ShardFeed& lane : lanes_) end(lane);
    });
    exit_alarm_->set(exit_grace);
    for (ShardFeed& lane : lanes_) {
      resume(lane);  // What is left is no more than the sockets hold.
      if (lane.lost_at) end(lane);
    }
  }

  void end(ShardFeed& lane) {
    if (std::exchange(lane.ended, true)) return;
    quiet_until_ = Instant{};
    // A stop does not wait for a subscriber that is not reading, and an earlier one may have been called off.
    const auto has_all = [this](const ShardFeed& each) { return each.at_stop >= stop_; };
    if (++ended_lanes_ == lanes_.size() && !std::ranges::all_of(lanes_, has_all)) {
      failure_ =
          "the nodes exited before this subscriber had everything up to the stop; resume it after the next "
          "start";
    }
    changed_.notify_all();
  }

  [[nodiscard]] std::size_t index_of(const ShardFeed& lane) const { return &lane - lanes_.data(); }

  // A program that polls finds nothing nine times in ten, and needs only these for that.
  std::atomic<Instant> quiet_until_{};
  const detail::HomeProcess home_;

  FollowedHub hub_;
  const SubscriptionOptions options_;
  SourceList sources_;
  std::uint32_t generation_ = hub_->topology().generation;  // That of its lanes.
  std::uint32_t generation_in_hand_ = generation_;          // That of the last message taken.
  std::vector<std::pair<ShardId, std::uint32_t>> writers_;  // By source: its shard and federate.
  std::shared_ptr<SharedReleases> releases_;
  std::uint64_t fingerprint_ = 0;
  Tag stop_;                         // At which the nodes exit.
  std::optional<Alarm> exit_alarm_;  // Set once the nodes are exiting.

  mutable std::mutex mutex_;
  std::condition_variable changed_;
  std::vector<ShardFeed> lanes_;  // By shard.
  std::vector<Cursor> taken_;     // By lane.
  boost::container::devector<Arrival> arrivals_;
  std::size_t ended_lanes_ = 0;
  Instant next_check_{};
  std::optional<std::string> failure_;
  std::string temporary_refusal_;
  bool flushing_ = false;
  bool refused_to_begin_ = false;
  std::vector<Tag> unread_from_;                    // By source.
  std::list<std::vector<ShardFeed>> former_lanes_;  // A caller may still be waiting for one.
  std::vector<SourceMarks> marks_;                  // By source.
  std::vector<std::uint32_t> unacknowledged_sources_;
  Places first_places_;
  MessageGap gap_;  // Passed, and not yet taken.
  bool is_crossing_ = false;
  std::jthread crossing_;
};

std::unique_ptr<ShardSubscription> start(const std::shared_ptr<Hub>& hub, const SubscriptionOptions& options,
                                         const Schema* expected, const Facts& facts) {
  if (options.ports.empty() == options.durable.empty()) {
    throw ClientError("a subscription needs either ports or a durable name, and not both");
  }
  if (options.from_start && !(options.cursor.empty() && options.durable.empty())) {
    throw ClientError("a subscription with a cursor or a durable name cannot also begin from the start");
  }
  return hub->with_current([&](Hub& current) {
    const protocol::Ports ports =
        options.durable.empty()
            ? current.find_ports(protocol::FindPorts{patterns_of(options)}, expected, facts)
            : current.find_ports(protocol::FindSubscriber{options.durable}, expected, facts);
    if (ports.ports.empty()) throw ClientError("the subscription names no port");
    return std::make_unique<ShardSubscription>(std::shared_ptr<Hub>{hub, &current}, options, ports, facts);
  });
}

}  // namespace

std::unique_ptr<Subscription> make_subscription(const std::shared_ptr<Hub>& hub,
                                                const SubscriptionOptions& options, const Schema* expected,
                                                const Facts& facts) {
  auto subscription = start(hub, options, expected, facts);
  subscription->wait_until_begun();
  return subscription;
}

std::unique_ptr<PiecemealSubscription> Piecemeal::subscribe(Client& client,
                                                            const SubscriptionOptions& options) {
  auto subscription = start(client.hub_, options, nullptr, {});
  subscription->wait_until_any_has_begun();
  return subscription;
}

}  // namespace tw::client
