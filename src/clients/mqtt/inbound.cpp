#include "mqtt/inbound.hpp"

#include <future>
#include <nlohmann/json.hpp>
#include <set>
#include <unordered_map>

#include "base/text.hpp"
#include "client/bookmarks.hpp"
#include "client/federation_clock.hpp"
#include "client/piecemeal.hpp"
#include "module/conform.hpp"
#include "mqtt/inbox.hpp"
#include "mqtt/lineup.hpp"
#include "mqtt/node_time.hpp"
#include "mqtt/oversized.hpp"
#include "mqtt/payload.hpp"
#include "mqtt/recent_tags.hpp"
#include "mqtt/repeats.hpp"
#include "mqtt/routing.hpp"
#include "mqtt/spare.hpp"

namespace tw::mqtt {
namespace {

using namespace std::chrono_literals;

/// A node's word on its clock serves this long to reject a tag, so that a flood of wild ones costs few
/// commits.
constexpr Duration word_lasts = 1s;
constexpr std::size_t most_unknown_fields = 100;
constexpr int complaints_a_second = 10;
/// Some brokers resend only after they have answered.
constexpr Duration time_to_resend = 250ms;
/// For a broker to end a connection that has been replaced. The new one would take a second for a pause.
constexpr Duration time_to_hang_up = 500ms;
constexpr Duration time_to_leave = 1500ms;
/// Mosquitto keeps what it has sent in memory alone until the bridge makes it save, so a frozen bridge puts
/// its window at risk. But what waits beyond the window may be overtaken, which a tagged port cannot bear.
constexpr std::uint16_t window_if_stamped = 1024;
constexpr std::uint16_t window_if_tagged = 65'535;
/// After a save has stood for this long, tagged messages go ahead of their rounds: so many bytes for each
/// port.
constexpr Duration time_to_save = 1s;
constexpr std::size_t bytes_ahead = std::size_t{1} << 20U;

/// A stranger wrote it.
std::string quoted(const std::string& text) {
  return nlohmann::json(text.substr(0, 300)).dump(-1, ' ', true, nlohmann::json::error_handler_t::replace);
}

class Inbound final : public Leg {
 public:
  Inbound(Client& client, const std::vector<InRoute>& routes, const Shared& shared)
      : client_(client),
        shared_(shared),
        routes_(routes),
        publisher_(client.publisher(publisher_options())),
        bookmarks_(dynamic_cast<client::BookmarkingPublisher&>(*publisher_)),
        routing_(routes, [this](const std::string& pattern) { return publisher_->raw_ports(pattern); }) {
    const std::vector<RawPort>& ports = routing_.ports();
    const std::vector<Tag> progress = publisher_->progress(ports);
    const Duration asked_at = boot_time();
    const std::vector<Time> latest = publisher_->latest(ports);
    const auto dicts = bookmarks_.dicts_of(ports);
    for (std::size_t i = 0; i < ports.size(); ++i) {
      ranges_[ports[i].handle] = {progress[i], latest[i], asked_at, dicts[i]};
      if (ports[i].client_tags) recent_tags_.begin(ports[i].handle, progress[i]);
    }
    subscribed_before_ =
        std::ranges::any_of(ports, [&](const RawPort& port) { return publisher_->used_earlier(port); });
    for (const RawPort& port : ports) {
      if (const auto bookmark = bookmarks_.bookmark_on(port)) repeats_.restore(port.handle, *bookmark);
    }
    any_tagged_ = std::ranges::any_of(ports, &RawPort::client_tags);
    last_port_ = ports.front();
  }

  void run(const std::stop_token& stop, const std::function<void()>& ready) override {
    std::unique_ptr<BrokerLink> link = std::move(successor_);
    // A broker that is out of reach is called only once for each try.
    const bool has_spare = !link && std::exchange(was_in_reach_, false) && spare_.set_up(stop);
    if (!link) link = connect(stop);
    was_in_reach_ = true;
    bool same_session = subscribe(*link);
    const bool looks_ahead = same_session && any_tagged_;
    if (looks_ahead) {
      link = look_ahead(*link, stop);
      same_session = subscribe(*link);
    }
    Inbox inbox(*link, own_topic("none"), shared_.counts);
    const std::jthread keeper{[&](const std::stop_token& lost) { spare_.keep_up(lost, has_spare); }};
    // An empty promise leaves a trace in the federation, by which a later bridge knows to expect a session.
    if (!std::exchange(subscribed_before_, true) || !repeats_.has_bookmarks())
      publisher_->wait_saved(close_round());
    ready();
    try {
      const bool awaits_resends = same_session && (looks_ahead || repeats_.in_doubt() || !lineup_.empty());
      inbox.gather(awaits_resends ? time_to_resend : 0ms,
                   lineup_.holds_only_copy() ? std::stop_token{} : stop);
      carry(inbox, stop);
    } catch (const Redial&) {
      successor_ = take_over(inbox, stop);
      throw;
    } catch (const BrokerLost&) {
      keep(inbox.close());
      throw;
    }
  }

  /// The broker is out of reach, and may have lost the strays, or may resend them to the next bridge. Tags
  /// and bookmarks tell that one which are saved, but bookmarks only within a round.
  void finish() override {
    flush(nullptr);
    if (!lineup_.holds_only_copy()) return;
    sort_by_tag();
    // Before a first round, some may be of an earlier bridge's last round.
    const bool fits = (has_had_round_ || !repeats_.in_doubt()) && lineup_.fits_last_round();
    std::vector<Message> round;
    for (auto& [message, need, is_of_last_round] : lineup_.take_all()) {
      if (need == Lineup::Need::none) continue;
      if (fits || message.packet == 0 || is_tagged(routing_.target_of(message.topic))) {
        round.push_back(std::move(message));
      } else if (need == Lineup::Need::save) {
        drop(shared_.counts.rejected, message,
             "the bridge was stopped; it comes again, unless the broker has lost it");
      }
    }
    send(sift(round, false));
    flush(nullptr);
  }

 private:
  using Target = Routing::Target;

  /// What a port takes.
  struct Range {
    Tag progress;
    Time latest{};
    Duration asked_at{};  // A boot time, before the node gave `latest`.
    std::vector<std::uint32_t> dicts;
  };

  /// A message that fits its port.
  struct Item {
    const Message* message = nullptr;
    const RawPort* port = nullptr;
    Reading reading;
  };

  PublisherOptions publisher_options() {
    PublisherOptions options{.session = "mqtt-" + shared_.broker.client_id};
    if (std::ranges::find(routes_, Format::envelope, &InRoute::format) == routes_.end()) return options;
    // A round and `bytes_ahead` limit it. To wait for room would keep out what a full shard waits for.
    options.window_bytes = std::numeric_limits<std::size_t>::max();
    options.on_saved = [this](Receipt receipt) {
      const std::scoped_lock lock(ahead_mutex_);
      unsaved_ahead_.erase(receipt.number);
    };
    return options;
  }

  [[nodiscard]] std::string own_topic(std::string_view name) const {
    return fmt::format("tagwarden/{}/{}", shared_.broker.client_id, name);
  }

  [[nodiscard]] std::unique_ptr<BrokerLink> connect(const std::stop_token& stop) const {
    return std::make_unique<BrokerLink>(shared_.broker, shared_.broker.client_id + "-in",
                                        Session{.resumes = true,
                                                .expiry = never_expires,
                                                .window = any_tagged_ ? window_if_tagged : window_if_stamped},
                                        stop);
  }

  /// RabbitMQ fills a new connection's window before it takes back what the last one had. To acknowledge
  /// those would save them ahead of the older ones. So they are only read, and a second connection gets the
  /// older.
  std::unique_ptr<BrokerLink> look_ahead(BrokerLink& first, const std::stop_token& stop) {
    Inbox inbox(first, own_topic("none"), shared_.counts);
    try {
      // A stop does not cut this short, or the newer ones would be saved alone.
      std::this_thread::sleep_for(time_to_resend);
      inbox.gather(0ms, stop);
    } catch (const BrokerLost&) {
      keep(inbox.close());
      throw;
    }
    return take_over(inbox, {});
  }

  /// A broker keeps nothing at QoS 0 for a session that has no connection. So the old one is read until the
  /// broker has put the new one in its place.
  std::unique_ptr<BrokerLink> take_over(Inbox& old, const std::stop_token& stop) {
    try {
      std::unique_ptr<BrokerLink> link = connect(stop);
      keep(old.close(time_to_hang_up));
      return link;
    } catch (const BrokerLost&) {
      keep(old.close());
      throw;
    }
  }

  void keep(Inbox::Rest rest) {
    lineup_.add(std::move(rest.messages), rest.stored);
    lineup_.end_connection([&](std::span<Lineup::Entry* const> entries) {
      std::vector<Repeats::Candidate> candidates;
      std::vector<Lineup::Need*> needs;
      for (Lineup::Entry* entry : entries) {
        const Target* target = routing_.target_of(entry->message.topic);
        if (target == nullptr) continue;
        if (is_tagged(target)) entry->need = Lineup::Need::save;  // Its tag tells if it is a repeat.
        if (entry->message.went_ahead) continue;
        candidates.push_back({&entry->message, target->port.handle});
        needs.push_back(&entry->need);
      }
      repeats_.judge(candidates, true);
      for (std::size_t each = 0; each < candidates.size(); ++each) {
        if (candidates[each].verdict != Repeats::Verdict::fresh) *needs[each] = Lineup::Need::none;
      }
    });
  }

  static bool is_tagged(const Target* target) { return target != nullptr && target->port.client_tags; }

  void sort_by_tag() {
    lineup_.sort([&](const Message& message) -> std::optional<Lineup::PortAndTag> {
      const Target* target = routing_.target_of(message.topic);
      if (!is_tagged(target)) return std::nullopt;
      try {
        const Reading reading = read_payload(target->format, *target->port.schema, message.payload);
        return std::pair{target->port.handle, reading.tag.value_or(reading.progress.value_or(Tag{}))};
      } catch (const Error&) {
        return std::nullopt;  // It is rejected in its turn.
      }
    });
  }

  /// Returns whether the session is the one that earlier connections had.
  bool subscribe(BrokerLink& link) {
    repeats_.begin_connection();
    try {
      const bool same_session = mark_session(link);
      for (const std::string& filter : routing_.filters()) {
        const Reason answer = link.subscribe(filter);
        expect_accepted(answer, "the subscription to " + filter);
        if (answer == Reason::granted_at_most_once)
          throw Error("the broker offers {} only at QoS 0, which may lose messages", filter);
      }
      return same_session;
    } catch (const BrokerLost&) {
      std::vector<Message> read = link.take_messages();
      keep({{std::move_iterator{read.begin()}, std::move_iterator{read.end()}}});
      throw;
    }
  }

  /// The broker's own word is not enough, since a try whose answer was lost leaves a new session behind. That
  /// lacks the marker.
  bool mark_session(BrokerLink& link) {
    const auto note_gap = [&] {
      ++shared_.counts.gaps;
      shared_.say(
          "there is a gap: the broker has forgotten the bridge's session, and any messages that waited in "
          "it");
    };
    const bool forgotten = subscribed_before_ && !link.resumed_session();
    if (forgotten) note_gap();
    if (!link.resumed_session()) forget_session();
    if (const auto limit = link.session_limit()) {
      shared_.say(
          fmt::format("the broker keeps messages for only {} while the bridge is away; raise its limit "
                      "on session expiry",
                      to_text(Duration{*limit})));
    }
    const std::string marker = own_topic("session");
    if (link.resumed_session() && repeats_.has_bookmarks() &&
        link.unsubscribe(marker) == Reason::no_subscription)
      marker_was_missing_ = true;
    // A broker that grants no marker never had one.
    const bool is_marked = link.subscribe(marker) < Reason::failed;
    const bool replaced = std::exchange(marker_was_missing_, false) && is_marked && !forgotten;
    if (!replaced) return link.resumed_session();
    note_gap();
    // A new session has nothing to resend. The marker was then lost to a cut as it was renewed.
    if (link.has_had_resend()) return true;
    forget_session();
    return false;
  }

  void forget_session() {
    repeats_.forget_session();
    lineup_.give_up_on_broker();
  }

  void carry(Inbox& inbox, const std::stop_token& stop) {
    bool is_first = true;
    bool is_open = false;  // Its acknowledgements may be unread.
    bool is_closed = !repeats_.in_doubt();
    for (; !stop.stop_requested() || lineup_.holds_only_copy(); is_first = false) {
      if (is_open && !inbox.settled(100ms)) continue;
      if (std::exchange(is_open, false)) repeats_.end_round();
      const bool is_due =
          lineup_.holds_unacknowledged() || (!lineup_.empty() && !inbox.holds_unacknowledged());
      std::deque<Message> stored = inbox.take(is_first || is_due ? 0ms : 100ms);
      const std::size_t count = stored.size();
      lineup_.add(std::move(stored), count);
      if (is_first) sort_by_tag();
      flush(&inbox);  // The last connection may have ended during a save.
      if (repeats_.must_close()) publisher_->wait_saved(close_round());
      const bool owes_nothing = !inbox.holds_unacknowledged() && !lineup_.holds_unacknowledged();
      const std::vector<Message> round = lineup_.take_round(owes_nothing);
      if (!round.empty() || is_first) {
        send(sift(round, is_first));
        has_had_round_ = true;
        flush(&inbox);
        inbox.acknowledge(round);
        for (const Message& message : round) spare_.note_saved(message);
        is_open = true;
        is_closed = is_closed && round.empty();
      } else if (inbox.is_spent()) {
        throw Redial("the broker sent more than the bridge holds at once, so it must ask again for the rest");
      } else if (owes_nothing && !std::exchange(is_closed, true)) {
        close_round();
      }
    }
    // The bookmarks make it safe to leave at once. This spares the next bridge the resends.
    if (is_open) inbox.settled(time_to_leave);
  }

  std::uint64_t close_round() {
    return bookmarks_.send_with(repeats_.close(last_port_.handle), last_port_, {.progress = Tag{}},
                                std::nullopt);
  }

  /// Reads those that are neither saved nor copies.
  std::vector<Item> sift(std::span<const Message> messages, bool may_be_saved) {
    std::vector<Repeats::Candidate> candidates;
    std::vector<const Target*> targets;
    for (const Message& message : messages) {
      if (message.went_ahead) continue;
      if (const Target* target = routing_.target_of(message.topic)) {
        candidates.push_back({&message, target->port.handle});
        targets.push_back(target);
      } else {
        drop(shared_.counts.rejected, message, "no route takes that topic");
      }
    }
    repeats_.judge(candidates, may_be_saved);
    std::vector<Item> items;
    for (std::size_t each = 0; each < candidates.size(); ++each) {
      const Message& message = *candidates[each].message;
      const auto& [port, format] = *targets[each];
      if (candidates[each].verdict == Repeats::Verdict::saved) ++shared_.counts.repeated;
      if (candidates[each].verdict != Repeats::Verdict::fresh) continue;
      try {
        Reading reading = read_payload(format, *port.schema, message.payload,
                                       [&](const std::string& field) { note_unknown(message.topic, field); });
        check(port, reading);
        items.push_back({&message, &port, std::move(reading)});
      } catch (const Error& error) {
        drop(shared_.counts.rejected, message, error.what());
      }
    }
    return items;
  }

  void send(std::vector<Item> items) {
    // All questions come first, since a shard hears none that stands behind a message which it refuses.
    std::erase_if(items, [&](const Item& item) {
      return item.port->client_tags && !move_progress(*item.message, *item.port, item.reading);
    });
    // The node judges these too, by its own time, so it must first say what that is.
    std::vector<RawPort> perishable;
    const auto is_perishable = [](const Item& item) {
      return item.message->expiry && !item.port->client_tags;
    };
    for (const Item& item : items) {
      if (is_perishable(item)) perishable.push_back(*item.port);
    }
    Time node_time{};
    Duration as_of{};
    if (!perishable.empty()) {
      node_time = std::ranges::max(publisher_->progress(perishable)).time;
      as_of = boot_time();
      node_time = std::max(node_time, latest_node_time(client_));
    }

    for (const Item& item : items) {
      const auto& [message, port, reading] = item;
      if (is_perishable(item) && message->expiry < boot_time()) {
        ++shared_.counts.stale;
        continue;
      }
      // Tags tell a repeat by themselves, whatever the broker does.
      const auto bookmark = port->client_tags ? std::nullopt : repeats_.mark(port->handle, *message);
      std::optional<Time> last_stamp;
      if (is_perishable(item)) last_stamp = later_by(node_time, *message->expiry - as_of);
      // Or its receipt could come before it is noted.
      std::unique_lock lock(ahead_mutex_, std::defer_lock);
      if (flushed_.valid()) lock.lock();
      last_sent_ =
          bookmarks_.send_with(bookmark, *port, {reading.value, reading.tag, reading.progress}, last_stamp);
      if (bookmark && port->handle != last_port_.handle) last_port_ = *port;
      if (lock) unsaved_ahead_[last_sent_] = port->handle;
      ++unsaved_;
    }
    keep_dropped();
    if (const std::size_t count = std::exchange(overtaken_, 0)) {
      ++shared_.counts.gaps;
      complain(
          fmt::format("there is a gap: {} messages came after their ports had passed their tags", count));
    }
  }

  /// Waits until all that was sent is saved. A full shard may refuse that until it has a tagged message
  /// which stands further back, or which only the next connection can bring.
  void flush(Inbox* inbox) {
    if (unsaved_ == 0) return;
    if (inbox == nullptr || !any_tagged_) publisher_->flush();
    // The patience grows, or what goes ahead could keep a slow shard's flush from ever ending.
    for (Duration patience = time_to_save; flushed_.valid() || publisher_->saved() < last_sent_;
         patience *= 2) {
      if (!flushed_.valid()) flushed_ = std::async(std::launch::async, [this] { publisher_->flush(); });
      for (Duration wait = patience;
           inbox != nullptr && flushed_.wait_for(wait) == std::future_status::timeout; wait = time_to_save)
        send_ahead(*inbox);
      flushed_.get();
    }
    const std::uint64_t expired = bookmarks_.take_expired();
    shared_.counts.stale += expired;
    shared_.counts.saved += std::exchange(unsaved_, 0) - expired;
  }

  /// Tagged messages need no bookmarks, so any number may be saved and not acknowledged. Each port's keep
  /// their order, and are acknowledged in their rounds.
  void send_ahead(Inbox& inbox) {
    std::unordered_map<PortHandle, std::size_t> bytes;
    {
      const std::scoped_lock lock(ahead_mutex_);
      for (const auto& [number, port] : unsaved_ahead_) bytes[port] = bytes_ahead;
    }
    std::vector<Message> chosen;
    const auto choose = [&](Message& message) {
      const Target* target = message.went_ahead ? nullptr : routing_.target_of(message.topic);
      if (!is_tagged(target) || bytes[target->port.handle] >= bytes_ahead) return;
      bytes[target->port.handle] += sizeof message + message.payload.size();
      chosen.push_back(message);
      message.went_ahead = true;
    };
    lineup_.visit(choose);
    inbox.visit(choose);
    send(sift(chosen, false));
    inbox.throw_if_failed();
  }

  /// Anything that the node would refuse is caught here. So a refusal means that the bridge is set up
  /// wrongly, and it ends with the message unacknowledged.
  void check(const RawPort& port, const Reading& reading) const {
    if (reading.value && reading.value->size() > max_payload_bytes)
      throw Error("its value has {} bytes, and the limit is {}", reading.value->size(), max_payload_bytes);
    if (reading.value && module::repeats_a_key(*port.schema, ranges_.at(port.handle).dicts, *reading.value))
      throw Error("it has one key twice");
    if (!port.client_tags) return;
    if (reading.value.has_value() != reading.tag.has_value() || (!reading.value && !reading.progress))
      throw Error("it needs a tag and a value, or progress, or both");
  }

  /// A shard hears no question that stands behind a message which it refuses.
  Publisher& asker() {
    if (!flushed_.valid()) return *publisher_;
    if (!second_publisher_) {
      second_publisher_ = client_.publisher();
      // In the same order, the ports get the same handles.
      for (const InRoute& route : routes_) second_publisher_->raw_ports(route.port);
    }
    return *second_publisher_;
  }

  /// Only the node's clock decides this. One wrong tag would make every later message look like a repeat.
  bool is_too_far_ahead(const RawPort& port, Tag tag) {
    Range& range = ranges_.at(port.handle);
    if (tag == Tag::never() || tag.time <= range.latest) return false;
    const Duration now = boot_time();
    if (now - range.asked_at < word_lasts && tag.time > range.latest + word_lasts) return true;
    range.asked_at = now;
    range.latest = asker().latest({&port, 1}).front();
    return tag.time > range.latest;
  }

  /// Returns whether the port takes those tags. If not, the message is counted and logged.
  bool move_progress(const Message& message, const RawPort& port, const Reading& reading) {
    for (const Tag tag : {reading.tag.value_or(Tag{}), reading.progress.value_or(Tag{})}) {
      if (!is_too_far_ahead(port, tag)) continue;
      drop(shared_.counts.rejected, message,
           fmt::format("{} is too far ahead of the node's clock: the max_ahead of {} allows {} just now. "
                       "Tags count from the federation's origin",
                       to_text(tag), port.name, to_text(ranges_.at(port.handle).latest)));
      return false;
    }
    Tag& progress = ranges_.at(port.handle).progress;
    // Behind a progress that is itself wild, it is no repeat. The node then says what is wrong.
    if (reading.tag && *reading.tag < progress && !is_too_far_ahead(port, progress)) {
      if (recent_tags_.was_never_saved(port.handle, *reading.tag)) ++overtaken_;
      drop(shared_.counts.repeated, message,
           fmt::format("the port is already past tag {}", to_text(*reading.tag)));
      return false;
    }
    if (reading.tag) recent_tags_.add(port.handle, *reading.tag);
    progress =
        std::max({progress, reading.tag ? reading.tag->next() : Tag{}, reading.progress.value_or(Tag{})});
    return true;
  }

  /// Once for each name, since it may be a misspelling of an optional field.
  void note_unknown(const std::string& topic, const std::string& field) {
    if (unknown_fields_.size() == most_unknown_fields || !unknown_fields_.insert(field.substr(0, 300)).second)
      return;
    shared_.say(
        fmt::format("passing over the unknown field {}, first seen on {}", quoted(field), quoted(topic)));
  }

  void drop(std::atomic<std::uint64_t>& count, const Message& message, const std::string& cause) {
    ++count;
    dropped_ += dropped_line(message.topic, message.payload, cause);
    complain(fmt::format("dropped a message on {}: {}", quoted(message.topic), quoted(cause)));
  }

  /// To wait for the file would let one device's nonsense hold up all the others.
  void keep_dropped() {
    try {
      if (!dropped_.empty()) add_to_dropped(shared_.broker.oversized_folder, std::exchange(dropped_, {}));
    } catch (const Error& error) {
      complain(fmt::format("what was dropped cannot be kept: {}", error.what()));
    }
  }

  void complain(const std::string& text) {
    const auto second = std::chrono::floor<std::chrono::seconds>(boot_time());
    if (std::exchange(complained_in_, second) != second) complaints_ = 0;
    if (++complaints_ <= complaints_a_second) shared_.say(text);
  }

  Client& client_;
  const Shared& shared_;
  const std::vector<InRoute> routes_;
  std::mutex ahead_mutex_;
  std::map<std::uint64_t, PortHandle> unsaved_ahead_;  // By number.
  std::unique_ptr<Publisher> publisher_;
  client::BookmarkingPublisher& bookmarks_;
  const Routing routing_;
  std::unique_ptr<Publisher> second_publisher_;
  std::future<void> flushed_;  // It may outlast a connection.
  std::uint64_t last_sent_ = 0;
  std::uint64_t unsaved_ = 0;
  std::unique_ptr<BrokerLink> successor_;  // The connection of the next run, if it is made already.
  Repeats repeats_;
  Lineup lineup_;
  RecentTags recent_tags_;
  std::size_t overtaken_ = 0;  // In this round.
  Spare spare_{shared_, routing_.filters()};
  RawPort last_port_;  // That has a bookmark of the latest round.
  bool any_tagged_ = false;
  std::set<std::string> unknown_fields_;
  std::unordered_map<std::uint32_t, Range> ranges_;  // By handle.
  std::string dropped_;                              // Lines that are not yet in the file.
  bool has_had_round_ = false;
  bool was_in_reach_ = true;
  bool marker_was_missing_ = false;
  bool subscribed_before_ = false;
  std::chrono::seconds complained_in_{};
  int complaints_ = 0;
};

}  // namespace

void check_inbound(Client& client, const std::vector<InRoute>& routes) {
  const Routing checked(
      routes, [&](const std::string& pattern) { return client::Piecemeal::ingress_ports(client, pattern); });
}

std::unique_ptr<Leg> make_inbound(Client& client, const std::vector<InRoute>& routes, const Shared& shared) {
  return std::make_unique<Inbound>(client, routes, shared);
}

}  // namespace tw::mqtt
