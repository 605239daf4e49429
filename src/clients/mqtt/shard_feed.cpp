#include "mqtt/shard_feed.hpp"

#include <xxhash.h>

#include "base/text.hpp"
#include "module/conform.hpp"
#include "mqtt/lineup.hpp"
#include "mqtt/node_time.hpp"

namespace tw::mqtt {
namespace {

/// A node's word on its clock serves this long to reject a tag, so that a flood of wild ones costs few
/// commits.
constexpr Duration word_lasts = std::chrono::seconds{1};

std::string session_of(const Shared& shared) { return "mqtt-" + shared.broker.client_id; }

bool is_perishable(const Delivery& delivery) {
  return delivery.message->expiry && !delivery.target->port.client_tags;
}

/// Others can sign a port off, end it or put it in a pool at any time. Any other refusal shows a wrong
/// set-up.
bool is_for_ports_standing(std::string_view refusal) {
  return std::ranges::any_of(
      std::array{"must sign on first", "was forced off", "has ended", "is in a seat of"},
      [&](const char* words) { return refusal.find(words) != std::string_view::npos; });
}

/// Another client has moved the port on. A progress that is itself too far ahead needs an operator.
bool is_for_ports_progress(std::string_view refusal) {
  return refusal.find("is behind the progress") != std::string_view::npos &&
         refusal.find("too far ahead") == std::string_view::npos;
}

}  // namespace

ShardFeed::ShardFeed(Client& client, const std::vector<client::FoundPort>& ports, const Shared& shared,
                     Complaints& complaints)
    : client_(client),
      found_(ports),
      shared_(shared),
      complaints_(complaints),
      sender_(history::sender_of(session_of(shared))) {}

std::unique_ptr<client::Relay> ShardFeed::make_relay(std::string session) {
  // Its callers limit what is under way. To wait for room would keep out what a full shard waits for.
  auto relay = client::Piecemeal::relay(client_, found_.front().shard,
                                        {.session = std::move(session),
                                         .window_bytes = std::numeric_limits<std::size_t>::max(),
                                         .on_refused = [this](const MessageRefused& refusal) {
                                           const std::scoped_lock lock(under_way_mutex_);
                                           refusals_.push_back(refusal);
                                         }});
  relay->outlast_changes(shared_.began_at);
  for (const client::FoundPort& each : found_) relay->add_port(each.port, each.federate, each.type);
  return relay;
}

void ShardFeed::open() {
  const std::scoped_lock lock(mutex_);
  if (!ports_.empty()) return;
  relay_ = make_relay(session_of(shared_));
  std::vector<RawPort> ports;
  std::ranges::transform(found_, std::back_inserter(ports), &client::FoundPort::port);
  const Duration asked_at = boot_time();
  for (const client::PortRange& range : relay_->ranges_of(ports)) {
    recent_tags_.begin(ports_.size(), range.first);
    jumps_.inherit(ports_.size(), range.jumped);
    ports_.push_back({range, asked_at, range.known_ids});
  }
}

bool ShardFeed::was_used_earlier() const {
  return std::ranges::any_of(found_, [&](const auto& each) { return relay_->used_earlier(each.port); });
}

void ShardFeed::check_in() { relay_->advance(found_.front().port, Tag{}); }

void ShardFeed::await_leader() {
  const std::scoped_lock lock(mutex_);
  asker().progress({&found_.front().port, 1});
}

/// A shard hears no question that stands behind a message which it refuses.
client::Relay& ShardFeed::asker() {
  if (is_saved()) return *relay_;
  if (!second_relay_) second_relay_ = make_relay("");
  return *second_relay_;
}

/// Anything that the node would refuse for its content is thrown here.
Reading ShardFeed::read(const Delivery& delivery, Enumerators::Clock::time_point came_by) {
  const Message& message = *delivery.message;
  const RawPort& port = delivery.target->port;
  Reading reading = read_payload(
      *delivery.target->route, *port.schema, message.payload,
      [&](const std::string& field) { complaints_.note_unknown(message.topic, field); },
      delivery.target->enumerators.get(), came_by);
  if (reading.value && reading.value->size() > max_payload_bytes)
    throw Error("its value has {} bytes, and the limit is {}", reading.value->size(), max_payload_bytes);
  if (reading.value && module::repeats_a_key(*port.schema, ports_[port.handle].dicts, *reading.value))
    throw Error("it has one key twice");
  if (port.client_tags &&
      (reading.value.has_value() != reading.tag.has_value() || (!reading.value && !reading.progress)))
    throw Error("it needs a tag and a value, or progress, or both");
  return reading;
}

std::optional<protocol::Numbered> ShardFeed::number_of(const Message& message, const Reading& reading) const {
  if (!reading.number) return std::nullopt;
  // The set bit keeps it from being history::untracked_topics.
  return {{XXH3_64bits_withSeed(message.topic.data(), message.topic.size(), sender_) | 1U, *reading.number}};
}

/// Only the node's clock decides this. One wrong tag would make every later message look like a repeat.
bool ShardFeed::is_too_far_ahead(const RawPort& port, Tag tag) {
  Port& range = ports_[port.handle];
  if (tag == Tag::never() || tag.time <= range.latest) return false;
  const Duration now = boot_time();
  if (now - range.asked_at < word_lasts && tag.time > range.latest + word_lasts) return true;
  range.asked_at = now;
  range.latest = asker().latest({&port, 1}).front();
  return tag.time > range.latest;
}

std::vector<ShardFeed::Item> ShardFeed::sift(std::span<const Delivery> deliveries) {
  std::vector<Item> items;
  std::vector<Dropped> dropped;
  std::size_t overtaken = 0;
  const auto came_by = Enumerators::Clock::now();
  for (const Delivery& delivery : deliveries) {
    const auto drop = [&](std::atomic<std::uint64_t>& count, std::string cause) {
      ++count;
      dropped.push_back({delivery.message, std::move(cause)});
    };
    Reading reading;
    try {
      reading = read(delivery, came_by);
    } catch (const Error& error) {
      drop(shared_.counts.rejected, error.what());
      continue;
    }
    const RawPort& port = delivery.target->port;
    if (const auto numbered = number_of(*delivery.message, reading))
      jumps_.note_coming(port.handle, *numbered, delivery.message->topic);
    Port& range = ports_[port.handle];
    const std::array tags{reading.tag.value_or(Tag{}), reading.progress.value_or(Tag{})};
    const auto* wild = std::ranges::find_if(tags, [&](Tag tag) { return is_too_far_ahead(port, tag); });
    if (wild != tags.end()) {
      drop(shared_.counts.rejected,
           fmt::format("{} is too far ahead of the node's clock: the max_ahead of {} allows {} just now. "
                       "Tags count from the federation's origin",
                       to_text(*wild), port.name, to_text(range.latest)));
      continue;
    }
    // Behind a progress that is itself wild, it is no repeat. The node then says what is wrong.
    if (reading.tag && *reading.tag < range.first && !is_too_far_ahead(port, range.first)) {
      if (recent_tags_.was_never_saved(port.handle, *reading.tag)) ++overtaken;
      drop(shared_.counts.repeated, fmt::format("the port is already past tag {}", to_text(*reading.tag)));
      continue;
    }
    if (reading.tag) recent_tags_.add(port.handle, *reading.tag);
    range.first = std::max({range.first, reading.tag ? reading.tag->next() : Tag{}, tags.back()});
    items.push_back({delivery, std::move(reading)});
  }
  complaints_.drop(dropped);
  if (overtaken > 0) {
    ++shared_.counts.gaps;
    complaints_.complain(
        fmt::format("there is a gap: {} messages came after their ports had passed their tags", overtaken));
  }
  return items;
}

/// `known_ids` may count too many, since a repeat adds none. That only keeps some for longer.
void ShardFeed::add_id(const Item& item, protocol::Relayed& terms) {
  using history::KnownIds;
  Port& port = ports_[item.target->port.handle];
  if (item.outlasts_round) port.pinned_ids = port.known_ids + 1;
  if (!item.outlasts_round && item.message->packet != 0) ++may_be_news_;
  port.known_ids =
      std::min({port.known_ids + 1, port.pinned_ids + KnownIds::latest_kept, KnownIds::most_kept});
  terms.id = id_of(*item.message);
  terms.sender = sender_;
  terms.pinned_ids = port.pinned_ids;
  terms.may_be_pinned = item.message->resent || expects_copies_;
}

void ShardFeed::send(std::span<const Delivery> deliveries) {
  const std::scoped_lock lock(mutex_);
  // All questions come first, while nothing is under way that they could stand behind.
  const std::vector<Item> items = sift(deliveries);
  // The node judges these too, by its own time, so it must first say what that is.
  std::vector<RawPort> perishable;
  for (const Item& item : items) {
    if (is_perishable(item)) perishable.push_back(item.target->port);
  }
  Time node_time{};
  Duration as_of{};
  if (!perishable.empty()) {
    node_time = std::ranges::max(asker().progress(perishable)).time;
    as_of = boot_time();
    node_time = std::max(node_time, latest_node_time(client_));
  }

  for (const Item& item : items) {
    if (is_perishable(item) && item.message->expiry < boot_time()) {
      ++shared_.counts.stale;
      continue;
    }
    protocol::Relayed terms{.numbered = number_of(*item.message, item.reading)};
    if (is_perishable(item)) terms.last_stamp = later_by(node_time, item.message->expiry.value() - as_of);
    if (!item.target->route->id.empty()) add_id(item, terms);
    const RawPort& port = item.target->port;
    const Reading& reading = item.reading;
    const std::uint64_t number = relay_->relay(port, {reading.value, reading.tag, reading.progress}, terms);
    const std::scoped_lock held(under_way_mutex_);
    under_way_.emplace(number, Sent{*item.message, port.handle, terms.numbered});
    last_sent_ = ports_[port.handle].last_sent = number;
  }
}

std::size_t ShardFeed::set_refused_aside(const std::map<std::uint64_t, Sent>& settled,
                                         std::uint64_t through) {
  std::vector<Dropped> dropped;
  std::set<PortHandle> misjudged;
  std::unique_lock lock(under_way_mutex_);
  for (const MessageRefused& refusal : refusals_) {
    const bool is_behind = is_for_ports_progress(refusal.what());
    // The bridge ends, with the message unacknowledged.
    if (!is_behind && !is_for_ports_standing(refusal.what())) throw MessageRefused{refusal};
    const auto sent = settled.find(refusal.number);
    if (sent == settled.end()) continue;
    ++(is_behind ? shared_.counts.repeated : shared_.counts.rejected);
    dropped.push_back({&sent->second.message, refusal.what()});
    if (found_[sent->second.port].port.client_tags) misjudged.insert(sent->second.port);
  }
  std::erase_if(refusals_, [&](const MessageRefused& refusal) { return refusal.number <= through; });
  lock.unlock();
  complaints_.drop(dropped);
  if (!misjudged.empty()) learn_progress(misjudged);
  return dropped.size();
}

/// `sift` reckons that what it lets through is saved, and that nobody else moves the port on.
void ShardFeed::learn_progress(const std::set<PortHandle>& handles) {
  std::vector<RawPort> ports;
  ports.reserve(handles.size());
  for (const PortHandle handle : handles) ports.push_back(found_[handle].port);
  const std::scoped_lock lock(mutex_);
  const std::vector<Tag> progress = asker().progress(ports);
  for (std::size_t place = 0; place < ports.size(); ++place) {
    ports_[ports[place].handle].first = progress[place];
    recent_tags_.begin(ports[place].handle, progress[place]);
  }
}

/// A receipt could not tell of them, since it may be lost with its connection.
void ShardFeed::tell_jumps(const std::map<std::uint64_t, Sent>& settled) {
  std::map<PortHandle, std::map<std::uint64_t, std::string>> topics;
  for (const auto& [number, sent] : settled) {
    if (sent.numbered) topics[sent.port].try_emplace(sent.numbered->topic, sent.message.topic);
  }
  if (topics.empty()) return;
  std::vector<RawPort> ports;
  ports.reserve(topics.size());
  for (const auto& [handle, names] : topics) ports.push_back(found_[handle].port);
  const std::scoped_lock lock(mutex_);
  const std::vector<client::PortRange> ranges = asker().ranges_of(ports);
  for (std::size_t place = 0; place < ports.size(); ++place)
    jumps_.tell(ports[place].handle, ranges[place].jumped, topics[ports[place].handle]);
}

void ShardFeed::flush() {
  const std::uint64_t through = last_sent_;
  relay_->wait_saved(through);
  const std::scoped_lock one_at_a_time(settling_);
  std::map<std::uint64_t, Sent> settled;
  for (const std::scoped_lock lock(under_way_mutex_);
       !under_way_.empty() && under_way_.begin()->first <= through;)
    settled.insert(under_way_.extract(under_way_.begin()));
  const std::size_t refused = set_refused_aside(settled, through);
  const auto [expired, repeated] = relay_->take_left_out();
  if (may_be_news_.exchange(0) > expired + repeated + refused) has_had_news_ = true;
  shared_.counts.stale += expired;
  shared_.counts.repeated += repeated;
  shared_.counts.saved += settled.size() - expired - repeated - refused;
  if (repeated > 0)
    complaints_.complain(fmt::format("passed over {} messages whose ids were saved already", repeated));
  tell_jumps(settled);
}

bool ShardFeed::is_saved(const RawPort& port) {
  const std::scoped_lock lock(mutex_);
  return ports_.empty() || relay_->saved() >= ports_[port.handle].last_sent;
}

void ShardFeed::expect_resends() {
  const std::scoped_lock lock(mutex_);
  for (Port& port : ports_) port.pinned_ids = port.known_ids;
  may_be_news_ = 0;
  has_had_news_ = false;
  expects_copies_ = true;
}

void ShardFeed::resends_are_over() {
  const std::scoped_lock lock(mutex_);
  for (Port& port : ports_) {
    port.pinned_ids = 0;
    port.keeps_bookmark = false;
  }
}

std::optional<history::Bookmark> ShardFeed::bookmark_on(const RawPort& port) {
  open();
  const std::scoped_lock lock(mutex_);
  return ports_[port.handle].keeps_bookmark ? relay_->bookmark_on(port) : std::nullopt;
}

}  // namespace tw::mqtt
