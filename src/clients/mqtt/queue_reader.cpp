#include "mqtt/queue_reader.hpp"

#include "mqtt/bookmarks.hpp"
#include "mqtt/broker_list.hpp"
#include "mqtt/size_limit.hpp"

namespace tw::mqtt {
namespace {

using namespace std::chrono_literals;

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

}  // namespace

QueueReader::QueueReader(Inbound& inbound, std::string name, std::optional<ShardId> shard)
    : inbound_(inbound), name_(std::move(name)), shard_(shard), lineup_(inbound.routing) {
  for (const auto& [each, ports] : inbound.routing.ports_by_shard()) {
    if (each != shard.value_or(each)) continue;
    for (const client::FoundPort& found : ports) any_tagged_ = any_tagged_ || found.port.client_tags;
  }
}

std::string QueueReader::own_topic(std::string_view last_level) const {
  return fmt::format("tagwarden/{}/{}", shared().broker.client_id, last_level);
}

std::unique_ptr<BrokerLink> QueueReader::dial(const std::stop_token& stop) const {
  const std::uint16_t window = any_tagged_ ? window_if_tagged : window_if_stamped;
  return std::make_unique<BrokerLink>(shared().broker, name_,
                                      Session{.resumes = true,
                                              .expiry = never_expires,
                                              .window = window,
                                              .takes_retained = inbound_.routing.takes_retained()},
                                      stop);
}

void QueueReader::connect(const std::stop_token& stop) {
  std::unique_ptr<BrokerLink> link = link_ ? std::move(link_) : dial(stop);
  greet(*link, stop);
  if (is_same_session_ && any_tagged_) {
    link = look_ahead(*link, stop);
    greet(*link, stop);
  }
  link_ = std::move(link);
}

void QueueReader::greet(BrokerLink& link, const std::stop_token& stop) {
  if (!link.resumed_session()) lineup_.give_up_on_broker();
  try {
    is_same_session_ = subscribe(link, stop);
  } catch (const BrokerLost&) {
    std::vector<Message> read = link.take_messages();
    keep({{std::move_iterator{read.begin()}, std::move_iterator{read.end()}}});
    throw;
  }
  is_same_session_ ? leave_to_broker() : lineup_.give_up_on_broker();
}

/// RabbitMQ fills a new connection's window before it takes back what the last one had. To acknowledge those
/// would save them ahead of the older ones. So they are only read, and a second connection gets the older.
std::unique_ptr<BrokerLink> QueueReader::look_ahead(BrokerLink& first, const std::stop_token& stop) {
  Inbox inbox(first, own_topic("none"), shared().counts);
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
std::unique_ptr<BrokerLink> QueueReader::take_over(Inbox& old, const std::stop_token& stop) {
  try {
    std::unique_ptr<BrokerLink> link = dial(stop);
    Inbox::Rest rest = old.close(time_to_hang_up);
    rest.stored = rest.messages.size();  // The broker has lived through it.
    keep(std::move(rest));
    return link;
  } catch (const BrokerLost&) {
    keep(old.close());
    throw;
  }
}

void QueueReader::keep(Inbox::Rest rest) {
  lineup_.add(std::move(rest.messages), rest.stored);
  has_new_resends_ = true;
  lineup_.end_connection();
}

void QueueReader::leave_to_broker() {
  const std::vector<Message> at_risk = lineup_.leave_to_broker();
  std::vector<Dropped> dropped;
  dropped.reserve(at_risk.size());
  for (const Message& message : at_risk)
    dropped.push_back({&message, "the connection broke; it comes again, unless the broker has lost it"});
  inbound_.complaints.drop(dropped);
}

void QueueReader::read(const std::stop_token& stop) {
  const std::unique_ptr<BrokerLink> link = std::move(link_);
  Inbox inbox(*link, own_topic("none"), shared().counts);
  try {
    const bool awaits_resends = is_same_session_ && (any_tagged_ || !lineup_.empty());
    inbox.gather(awaits_resends ? time_to_resend : 0ms, lineup_.empty() ? stop : std::stop_token{});
    carry(inbox, stop);
  } catch (const Redial&) {
    link_ = take_over(inbox, stop);
    throw;
  } catch (const BrokerLost&) {
    keep(inbox.close());
    throw;
  }
}

bool QueueReader::line_up(Inbox& inbox, Duration wait) {
  std::deque<Message> stored = inbox.take(wait);
  const std::size_t count = stored.size();
  const bool ends_in_resend = count > 0 && stored.back().resent;
  has_new_resends_ = has_new_resends_ || std::ranges::any_of(stored, &Message::resent);
  lineup_.add(std::move(stored), count);
  return ends_in_resend;
}

void QueueReader::require_known_ages() {
  // A long backlog may always take over a second to come, so one round goes between any two tries.
  if (std::exchange(has_asked_again_, false)) return;
  const Message* const doubtful = lineup_.first_that_may_expire();
  if (doubtful == nullptr) return;
  feed_of(inbound_.routing.target_of(doubtful->topic)->shard).await_leader();
  if (boot_time() - doubtful->came_at < 1s) return;
  has_asked_again_ = true;
  throw Redial("messages that may have expired have had to wait, so the bridge must ask for them again");
}

std::vector<Message> QueueReader::take_round() {
  if (std::exchange(has_new_resends_, false)) pass_over_bookmarked(lineup_, inbound_);
  return lineup_.take_round();
}

void QueueReader::carry(Inbox& inbox, const std::stop_token& stop) {
  bool has_gathered = false;
  for (bool is_first = true; !stop.stop_requested() || lineup_.holds_strays();) {
    // A round begins only when the broker has read the acknowledgements of the last.
    if (!inbox.settled(100ms)) continue;
    // A bookmark tells only of the resends that are lined up with it.
    if (line_up(inbox, is_first || !lineup_.empty() ? 0ms : 100ms) && !std::exchange(has_gathered, true)) {
      inbox.gather(time_to_resend, stop);
      line_up(inbox, 0ms);
    }
    if (std::exchange(is_first, false)) lineup_.sort_by_tag();
    flush(&inbox);  // The last connection may have ended during a save.
    require_known_ages();
    const std::vector<Message> round = take_round();
    if (round.empty() && inbox.is_spent())
      throw Redial("the broker sent more than the bridge holds at once, so it must ask again for the rest");
    send(round);
    flush(&inbox);
    inbox.acknowledge(round);
    for (const Message& message : round) inbound_.spare.note_saved(message);
    const bool is_idle = round.empty() && !inbox.holds_unacknowledged();
    if (!after_round(inbox, {round, is_idle})) return;
  }
  inbox.settled(time_to_leave);  // This spares the next bridge the resends.
}

/// With strays, the broker is out of reach. It may have lost them, or may resend them to the next bridge.
void QueueReader::finish() {
  flush(nullptr);
  if (!lineup_.holds_strays()) return;
  leave_to_broker();
  lineup_.sort_by_tag();
  while (!lineup_.empty()) send(take_round());
  flush(nullptr);
}

bool QueueReader::is_unwanted(const Message& message, const Routing::Target& target) const {
  return (shard_ && target.shard != shard_) || (message.is_retained && !target.route->takes_retained);
}

ShardFeed& QueueReader::feed_of(ShardId shard) {
  ShardFeed& feed = inbound_.feeds.at(shard);
  feed.open();
  return feed;
}

void QueueReader::send(std::span<const Message> messages) {
  std::map<ShardId, std::vector<Delivery>> by_shard;
  std::vector<Dropped> unrouted;
  const std::string ends = end_topic();
  const std::string sizes = size_topic(shared().broker);
  const std::string lists = list_topic(shared().broker);
  for (const Message& message : messages) {
    if (message.topic == ends || message.topic == sizes || message.topic == lists) continue;
    const Routing::Target* target = inbound_.routing.target_of(message.topic);
    if (target == nullptr) {
      if (!message.is_retained) unrouted.push_back({&message, "no route takes that topic"});
    } else if (!message.went_ahead && !is_unwanted(message, *target)) {
      // What a former queue has may be in its heir too.
      by_shard[target->shard].push_back({&message, target, message.is_stray || !shard_});
    }
  }
  shared().counts.rejected += unrouted.size();
  inbound_.complaints.drop(unrouted);
  for (const auto& [shard, deliveries] : by_shard) {
    ShardFeed& feed = feed_of(shard);
    feed.send(deliveries);
    unflushed_.insert(&feed);
  }
}

/// Waits until all that was sent is saved. A full shard may refuse that until it has a tagged message which
/// stands further back, or which only the next connection can bring.
void QueueReader::flush(Inbox* inbox) {
  const auto flush_all = [](const std::set<ShardFeed*>& feeds) {
    for (ShardFeed* feed : feeds) feed->flush();
  };
  // The patience grows, or what goes ahead could keep a slow shard's flush from ever ending.
  for (Duration patience = time_to_save; flushed_.valid() || !unflushed_.empty(); patience *= 2) {
    if (!flushed_.valid()) {
      flushed_ = std::async(any_tagged_ ? std::launch::async : std::launch::deferred, flush_all,
                            std::exchange(unflushed_, {}));
    }
    for (Duration wait = patience; inbox != nullptr && flushed_.wait_for(wait) == std::future_status::timeout;
         wait = time_to_save)
      send_ahead(*inbox);
    flushed_.get();
  }
}

/// Tags tell any number of repeats, so any number may be saved and not acknowledged. Each port's keep their
/// order, and are acknowledged in their rounds.
void QueueReader::send_ahead(Inbox& inbox) {
  std::map<std::string_view, std::size_t> bytes;
  std::vector<Message> chosen;
  const auto choose = [&](Message& message) {
    const Routing::Target* target = message.went_ahead ? nullptr : inbound_.routing.target_of(message.topic);
    if (target == nullptr || !target->port.client_tags || is_unwanted(message, *target)) return;
    const auto [port, is_first] = bytes.try_emplace(target->port.name);
    if (is_first && !inbound_.feeds.at(target->shard).is_saved(target->port)) port->second = bytes_ahead;
    if (port->second >= bytes_ahead) return;
    port->second += sizeof message + message.payload.size();
    chosen.push_back(message);
    message.went_ahead = true;
  };
  lineup_.visit(choose);
  inbox.visit(choose);
  send(chosen);
  inbox.throw_if_failed();
}

}  // namespace tw::mqtt
