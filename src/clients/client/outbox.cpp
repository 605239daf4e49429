#include "client/outbox.hpp"

#include <fmt/core.h>

#include <boost/mp11/algorithm.hpp>

#include "framing/frame.hpp"

namespace tw::client {
namespace {

constexpr std::size_t frame_target_bytes = std::size_t{128} << 10U;
/// Past this many, items gather into larger frames, which spares the node packets.
constexpr std::size_t max_frames_under_way = 16;
constexpr std::size_t most_resent_bytes = std::size_t{16} << 10U;
constexpr Duration between_looks_for_stale = std::chrono::seconds{1};
constexpr std::size_t replayed_receipts_at_once = 4096;

/// An encoded Request that holds a Publish, up to its first item.
struct PublishHead {
  std::uint8_t kind = boost::mp11::mp_find<protocol::Request, protocol::Publish>::value;
  std::uint64_t first_number = 0;
  std::uint32_t items = 0;
  std::uint32_t item_bytes = 0;
};

}  // namespace

void Outbox::add(std::uint64_t number, protocol::ItemView item, Duration stale_at) {
  if (differing_port_) return;
  if (replays_) {
    Earlier& port = earlier_[item.federate];
    const std::uint64_t position = port.added++;
    const bool sorted = position >= port.saved.unsorted();
    item.mark = {protocol::hash_of(item, sorted ? std::optional{position} : std::nullopt), number};
    if (position < port.saved.items) return pass_over(number, item, port);
  }
  push(number, item, stale_at);
}

void Outbox::push(std::uint64_t number, const protocol::ItemView& item, Duration stale_at) {
  has_news_ = ever_opened_;
  const std::size_t before = bytes_.size();
  protocol::put_item(bytes_, item);
  entries_.push_back(
      {.number = number, .size = static_cast<std::uint32_t>(bytes_.size() - before), .stale_at = stale_at});
  first_stale_at_ = std::min(first_stale_at_, stale_at);
}

// Later items move up into their places. That is safe even if an earlier connection carried them, since the
// shard takes nothing from one once the session has been opened again.
std::uint64_t Outbox::drop_stale(Duration now, bool is_connected, bool keeps_places) {
  const bool could_send = is_connected && frame_ends_.size() < max_frames_under_way;
  if (now < first_stale_at_ || (!could_send && now < looked_for_stale_at_ + between_looks_for_stale))
    return 0;
  looked_for_stale_at_ = now;
  first_stale_at_ = forever;
  const Bytes bytes = copy_of(ByteView{bytes_}.subspan(head_ + sent_bytes_));
  std::vector<std::pair<Entry, protocol::ItemView>> unsent;
  std::map<std::pair<std::uint32_t, std::optional<Time>>, std::size_t> last_dropped;
  std::uint64_t messages = 0;
  for (ByteView rest = bytes; !rest.empty();) {
    auto& [entry, item] =
        unsent.emplace_back(entries_[sent_entries_ + unsent.size()], protocol::take_item(rest));
    if (entry.skipped || entry.resent || now < entry.stale_at) continue;
    // The mark of a place is a tag, which a stamped port refuses beside the end of its stream.
    if (keeps_places && item.payload && !item.tag && item.progress) {
      entry.stale_at = forever;
      continue;
    }
    if (item.payload) ++messages;
    const auto place = keeps_places && (item.payload || item.tag) ? std::optional{Tag{}} : std::nullopt;
    if (item.payload) entry.dropped = true;
    std::optional<Tag> progress =
        std::max(item.progress, item.payload && item.tag ? std::optional{item.tag->next()} : std::nullopt);
    if (progress || !place) {
      const auto [last, is_first] = last_dropped.try_emplace({item.federate, item.tenure});
      if (!is_first) {
        progress = std::max(progress, std::exchange(unsent[last->second].second.progress, {}));
        merge(unsent[last->second].first, entry.number);
      }
      last->second = unsent.size() - 1;
    }
    item = {.federate = item.federate, .tag = place, .progress = progress, .tenure = item.tenure};
  }
  entries_.resize(sent_entries_);
  bytes_.resize(head_ + sent_bytes_);
  for (auto& [entry, item] : unsent) {
    if (entry.dropped && !item.progress && !item.tag) continue;
    const std::size_t before = bytes_.size();
    protocol::put_item(bytes_, item);
    entry.size = static_cast<std::uint32_t>(bytes_.size() - before);
    entries_.push_back(entry);
    if (now < entry.stale_at && !entry.skipped && !entry.resent)
      first_stale_at_ = std::min(first_stale_at_, entry.stale_at);
  }
  return messages;
}

void Outbox::merge(Entry& earlier, std::uint64_t later) {
  std::vector<std::uint64_t> numbers;
  if (const auto known = merged_.extract(earlier.number)) numbers = std::move(known.mapped());
  if (!std::exchange(earlier.dropped, true) && (is_heard_ || numbers.empty()))
    numbers.push_back(earlier.number);
  if (!numbers.empty()) merged_[later] = std::move(numbers);
}

void Outbox::pass_over(std::uint64_t number, const protocol::ItemView& item, Earlier& earlier) {
  earlier.passed.add(protocol::count_of(item));
  const bool is_last = earlier.passed.items == earlier.saved.items;
  if (is_last) --short_ports_;
  const std::optional<history::ItemsDigest>& saved = earlier.saved.digest;
  if (!saved && skips_) return;
  const history::ItemsDigest passed = earlier.passed.digest.value();
  // Saved tags rose. For unsorted items, nothing else tells their order.
  const bool falls = item.tag && *item.tag < earlier.progress;
  earlier.progress =
      std::max({earlier.progress, item.tag ? item.tag->next() : Tag{}, item.progress.value_or(Tag{})});
  if (!saved || falls || passed.first != saved->first || (is_last && passed.sum != saved->sum)) {
    differing_port_ = item.federate;
    differing_number_ = number;
    return;
  }
  const bool numbered = earlier.saved.unsorted() == 0;
  // Only the first item has a hash of its own. The others are known to be equal once their sum is.
  if (earlier.passed.items == 1 && (!numbered || number == saved->first_number)) {
    passed_.push(number);
  } else {
    if (earlier.held.empty()) doubts_[number] = item.federate;
    earlier.held.push_back(number);
  }
  if (!is_last) return;
  if (!numbered || passed.numbers == saved->numbers) return confirm(earlier);
  if (!moved_) moved_ = {number, item.federate, earlier.passed.items};
  moved_and_held_.push_back(item.federate);
}

void Outbox::confirm(Earlier& earlier) {
  --ports_in_doubt_;
  earlier.is_confirmed = true;
  if (!earlier.held.empty()) doubts_.erase(earlier.held.front());
  for (const std::uint64_t held : std::exchange(earlier.held, {})) passed_.push(held);
}

bool Outbox::accept_moved() {
  for (const std::uint32_t federate : moved_and_held_) confirm(earlier_.at(federate));
  return !std::exchange(moved_and_held_, {}).empty();
}

void Outbox::refuse_moved() {
  const Doubt moved = std::exchange(moved_, {}).value();
  differing_port_ = moved.federate;
  differing_number_ = moved.number;
  moved_and_held_.clear();
}

void Outbox::count_in(const Earlier& earlier) {
  if (earlier.saved.items == 0) return;
  all_earlier_.add(earlier.saved);
  if (replays_ && earlier.passed.items < earlier.saved.items) ++short_ports_;
  if (replays_ && !earlier.is_confirmed) ++ports_in_doubt_;
}

void Outbox::learn_earlier(const std::vector<history::PortCount>& ports) {
  std::erase_if(earlier_, [](const auto& port) { return !port.second.is_taken_over; });
  for (const history::PortCount& port : ports) {
    if (const auto [known, is_new] = earlier_.try_emplace(port.federate, Earlier{port}); is_new)
      count_in(known->second);
  }
  if (!replays_) return;
  const Bytes waiting = std::exchange(bytes_, {});
  ByteView items = waiting;
  for (const Entry& entry : std::exchange(entries_, {})) {
    const protocol::ItemView item = protocol::take_item(items);
    if (earlier_[item.federate].is_taken_over) {
      push(entry.number, item, forever);
      entries_.back().skipped = entry.skipped;
    } else {
      add(entry.number, item);
    }
  }
}

std::vector<protocol::Unsaved> Outbox::unsaved() const {
  if (!ever_opened_) return {};
  std::map<std::uint32_t, std::uint64_t> last;
  ByteView items = ByteView{bytes_}.subspan(head_);
  for (std::uint64_t place = first_; !items.empty(); ++place)
    last[protocol::take_item(items).federate] = place;
  std::vector<protocol::Unsaved> ports;
  ports.reserve(last.size());
  for (const auto& [federate, place] : last) ports.push_back({federate, place});
  return ports;
}

std::optional<std::uint64_t> Outbox::oldest() const {
  std::optional<std::uint64_t> oldest = number_at(first_);
  const auto include = [&](std::uint64_t number) { oldest = std::min(number, oldest.value_or(number)); };
  if (!passed_.empty()) include(passed_.top());
  for (const auto& [later, numbers] : merged_) include(numbers.front());
  if (differing_port_) include(differing_number_);
  return oldest;
}

std::optional<Outbox::Doubt> Outbox::oldest_doubt() const {
  if (doubts_.empty()) return std::nullopt;
  const auto [number, federate] = *doubts_.begin();
  return Doubt{number, federate, earlier_.at(federate).passed.items};
}

Outbox::Doubt Outbox::short_port() const {
  const auto& [federate, port] = *std::ranges::find_if(
      earlier_, [](const auto& each) { return each.second.passed.items < each.second.saved.items; });
  return {.federate = federate, .passed = port.passed.items};
}

bool Outbox::can_compare(std::uint32_t federate) const {
  return earlier_.at(federate).saved.digest.has_value();
}

history::PortCount Outbox::saved_earlier(std::uint32_t federate) const {
  const auto port = earlier_.find(federate);
  return port == earlier_.end() ? history::PortCount{} : port->second.saved;
}

void Outbox::opened(std::uint64_t saved, const std::vector<history::PortCount>& ports) {
  if (!std::exchange(ever_opened_, true)) {
    ever_sent_ = saved;
    first_ = saved + 1;
    learn_earlier(ports);
  }
  if (saved < saved_) {
    throw ClientError(fmt::format(
        "the shard had saved {} of its messages and now has {}: it was closed, or a disk was rolled back",
        saved_, saved));
  }
  if (saved > ever_sent_) throw ClientError("another publisher has taken it over");
  saved_ = saved;
  sent_entries_ = sent_bytes_ = 0;
  frame_ends_.clear();
  for (Entry& entry : entries_) {
    entry.resent = entry.resent && has_resent_;
    first_stale_at_ = std::min(first_stale_at_, entry.stale_at);
  }
}

void Outbox::saved(std::uint64_t through) { saved_ = std::max(saved_, std::min(through, ever_sent_)); }

void Outbox::settle(std::vector<Receipt>& receipts) {
  for (std::size_t given = 0; !passed_.empty(); ++given, passed_.pop()) {
    if (given == replayed_receipts_at_once) return;
    receipts.push_back({passed_.top(), true});
  }
  for (; !entries_.empty() && first_ <= saved_; ++first_) {
    const Entry entry = entries_.front();
    entries_.pop_front();
    if (const auto merged = merged_.extract(entry.number); merged && !entry.skipped) {
      for (const std::uint64_t number : merged.mapped()) receipts.push_back({number});
    }
    if (!entry.skipped && !entry.dropped) receipts.push_back({entry.number});
    head_ += entry.size;
    if (sent_entries_ > 0) {
      --sent_entries_;
      sent_bytes_ -= entry.size;
    }
  }
  while (!frame_ends_.empty() && frame_ends_.front() <= saved_) frame_ends_.pop_front();
  if (head_ > bytes_.size() / 2) {
    bytes_.erase(bytes_.begin(), bytes_.begin() + static_cast<std::ptrdiff_t>(head_));
    head_ = 0;
  }
}

bool Outbox::take_frame(Bytes& out, Time sent_at) {
  if (sent_entries_ == entries_.size() || frame_ends_.size() >= max_frames_under_way) return false;
  std::size_t end = sent_entries_;
  for (std::size_t size = 0; end < entries_.size() && size < frame_target_bytes; ++end)
    size += entries_[end].size;

  const std::size_t start = out.size();
  framing::append_frame(out, PublishHead{.first_number = first_ + sent_entries_,
                                         .items = static_cast<std::uint32_t>(end - sent_entries_)});
  const std::size_t first_item = out.size();
  for (; sent_entries_ < end; ++sent_entries_) {
    const Entry& entry = entries_[sent_entries_];
    ByteView item = ByteView{bytes_}.subspan(head_ + sent_bytes_, entry.size);
    sent_bytes_ += entry.size;
    if (entry.skipped) {
      const protocol::ItemView refused = protocol::take_item(item);
      protocol::put_item(
          out, {.federate = refused.federate, .tag = refused.payload ? std::optional{Tag{}} : std::nullopt});
    } else {
      append(out, item);
    }
  }
  const auto put_size_before = [&out](std::size_t from) {
    const auto size = static_cast<std::uint32_t>(out.size() - from);
    std::memcpy(&out[from - sizeof size], &size, sizeof size);
  };
  put_size_before(first_item);
  encode(out, sent_at);
  put_size_before(start + framing::frame_prefix_bytes);

  if (end == entries_.size()) first_stale_at_ = forever;
  frame_ends_.push_back(first_ + end - 1);
  ever_sent_ = std::max(ever_sent_, frame_ends_.back());
  return true;
}

std::optional<protocol::Publish> Outbox::take_for_resend(Duration now) {
  const auto is_spoilt = [now](const Entry& entry) { return entry.skipped || entry.stale_at <= now; };
  has_resent_ = ever_opened_ && !entries_.empty() && bytes() <= most_resent_bytes &&
                std::ranges::none_of(entries_, is_spoilt);
  if (!has_resent_) return std::nullopt;
  for (Entry& entry : entries_) entry.resent = true;
  ever_sent_ = std::max(ever_sent_, first_ + entries_.size() - 1);
  return protocol::Publish{first_, static_cast<std::uint32_t>(entries_.size()),
                           copy_of(ByteView{bytes_}.subspan(head_))};
}

std::optional<std::uint64_t> Outbox::number_at(std::uint64_t place) const {
  if (place < first_ || place - first_ >= entries_.size()) return std::nullopt;
  return entries_[place - first_].number;
}

void Outbox::skip(std::uint64_t place) { entries_.at(place - first_).skipped = true; }

void Outbox::take_over_port(std::uint32_t federate, const Outbox& former, std::uint32_t its_federate) {
  const auto found = former.earlier_.find(its_federate);
  Earlier earlier = found == former.earlier_.end() ? Earlier{} : found->second;
  if ((!former.ever_opened_ && !earlier.is_taken_over) || earlier_.contains(federate)) return;
  earlier.is_taken_over = true;
  count_in(earlier);
  if (!earlier.held.empty()) doubts_[earlier.held.front()] = federate;
  if (std::ranges::count(former.moved_and_held_, its_federate) > 0) {
    if (!moved_) moved_ = {former.moved_.value().number, federate, earlier.passed.items};
    moved_and_held_.push_back(federate);
  }
  earlier_[federate] = std::move(earlier);
}

void Outbox::hand_over(const std::function<Outbox&(protocol::ItemView&, Duration& stale_at)>& reroute) {
  ByteView items = ByteView{bytes_}.subspan(head_);
  for (const Entry& entry : entries_) {
    protocol::ItemView item = protocol::take_item(items);
    Duration stale_at = entry.stale_at;
    Outbox& next = reroute(item, stale_at);
    next.push(entry.number, item, stale_at);
    next.merged_.insert(merged_.extract(entry.number));
    next.entries_.back().dropped = entry.dropped;
    next.entries_.back().skipped = entry.skipped;
  }
  truncate(first_);
}

void Outbox::truncate(std::uint64_t place) {
  while (first_ + entries_.size() > place && !entries_.empty()) {
    bytes_.resize(bytes_.size() - entries_.back().size);
    merged_.erase(entries_.back().number);
    entries_.pop_back();
  }
  sent_entries_ = entries_.size();
  sent_bytes_ = bytes_.size() - head_;
}

}  // namespace tw::client
