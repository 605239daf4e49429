#include "mqtt/lineup.hpp"

#include <algorithm>

namespace tw::mqtt {
namespace {

constexpr std::size_t round_bytes = std::size_t{16} << 20U;
/// A resend may be this far out of order. Any further, and it is nearer to the next use of its identifier.
constexpr std::int64_t half_the_identifiers = 32'767;

bool is_unacknowledged(const Lineup::Entry& entry) {
  return !entry.message.is_stray && entry.message.packet != 0;
}

bool is_awaited(const Lineup::Entry& entry) { return entry.message.is_stray && entry.message.packet != 0; }

}  // namespace

void Lineup::add(std::deque<Message> messages, std::size_t stored) {
  for (std::size_t place = 0; place < messages.size(); ++place) {
    const bool has_packet = messages[place].packet != 0;
    Entry entry{std::move(messages[place]),
                place < stored && has_packet ? Need::save_if_session_is_lost : Need::save};
    if (entry.message.resent && has_packet) {
      add_resend(std::move(entry));
    } else {
      if (has_packet && !awaited_.empty()) supersede(identity_of(entry.message));
      append(std::move(entry));
    }
  }
}

bool Lineup::may_be_resent(const Slot& slot) { return is_awaited(slot) && !slot.is_superseded; }

void Lineup::append(Entry entry) {
  if (entry.message.packet != 0) ++arrivals_;
  entries_.push_back({std::move(entry), arrivals_});
}

void Lineup::add_resend(Entry entry) {
  const Identity identity = identity_of(entry.message);
  const auto found = awaited_.lower_bound({identity, resent_to_ - half_the_identifiers});
  Slot* stray = found != awaited_.end() && found->first.first == identity ? found->second : nullptr;
  is_past_last_round_ = is_past_last_round_ || std::ranges::find(last_round_, identity) == last_round_.end();
  // A broker may give an identifier that has been acknowledged to its very next message.
  const auto is_next = [&] { return stray == &*std::ranges::find_if(entries_, may_be_resent); };
  if (stray != nullptr && (is_past_last_round_ || stray->is_of_last_round || is_next())) {
    is_past_last_round_ = is_past_last_round_ || !stray->is_of_last_round;
    resent_to_ = stray->arrival;
    entry.message.went_ahead = entry.message.went_ahead || stray->message.went_ahead;
    stray->message = std::move(entry.message);
    stray->need = std::max(stray->need, entry.need);
    awaited_.erase(found);
  } else if (!is_past_last_round_) {
    entries_.insert(std::ranges::find(entries_, false, &Entry::is_of_last_round),
                    {{std::move(entry.message), Need::none, true}, resent_to_});
  } else {
    ++resent_to_;
    append(std::move(entry));
  }
}

/// A restored broker gives the identifiers that it has lost to new messages, which may be equal.
void Lineup::supersede(const Identity& identity) {
  auto stray = awaited_.lower_bound({identity, 0});
  for (; stray != awaited_.end() && stray->first.first == identity; stray = awaited_.erase(stray))
    stray->second->is_superseded = true;
}

void Lineup::sort(const std::function<std::optional<PortAndTag>(const Message&)>& tag_of) {
  std::unordered_map<PortHandle, std::vector<std::pair<Tag, Slot*>>> ports;
  for (Slot& entry : entries_) {
    if (const auto found = tag_of(entry.message)) ports[found->first].emplace_back(found->second, &entry);
  }
  for (const auto& [port, places] : ports) {
    std::vector<std::pair<Tag, Slot>> sorted;
    sorted.reserve(places.size());
    for (const auto& [tag, entry] : places) sorted.emplace_back(tag, std::move(*entry));
    std::ranges::stable_sort(sorted, {}, &std::pair<Tag, Slot>::first);
    for (std::size_t each = 0; each < sorted.size(); ++each)
      *places[each].second = std::move(sorted[each].second);
  }
  index();
}

void Lineup::visit(const std::function<void(Message&)>& visitor) {
  for (Entry& entry : entries_) {
    if (!entry.message.is_stray || entry.need == Need::save) visitor(entry.message);
  }
}

std::vector<Message> Lineup::take_round(bool all_resent) {
  std::vector<Message> round;
  const Entry* later = nullptr;  // One that has come, and so shows that the strays before it are lost.
  for (std::size_t bytes = 0; !entries_.empty() && round.size() < round_size && bytes < round_bytes;
       entries_.pop_front()) {
    auto& [message, need, is_of_last_round] = static_cast<Entry&>(entries_.front());
    if (later == &entries_.front()) later = nullptr;
    if (is_awaited(entries_.front())) {
      if (!all_resent && later == nullptr) {
        const auto found = std::ranges::find_if(entries_, is_unacknowledged);
        if (found == entries_.end()) break;
        later = &*found;
      }
      const auto known = awaited_.find({identity_of(message), entries_.front().arrival});
      if (known != awaited_.end() && known->second == &entries_.front()) awaited_.erase(known);
      message.packet = 0;
    }
    if (message.is_stray && need != Need::save) continue;
    bytes += round.emplace_back(std::move(message)).payload.size();
  }
  if (round.empty()) return round;
  is_past_last_round_ = true;
  last_round_.clear();
  last_round_bytes_ = 0;
  for (const Message& message : round) {
    if (message.packet != 0) last_round_.push_back(identity_of(message));
    last_round_bytes_ += message.payload.size();
  }
  return round;
}

void Lineup::end_connection(const std::function<void(std::span<Entry* const>)>& review) {
  std::vector<Entry*> own;
  for (Entry& entry : entries_) {
    if (!entry.message.is_stray) own.push_back(&entry);
  }
  review(own);
  for (Entry* entry : own) {
    entry->message.is_stray = true;
    entry->message.resent = false;
  }
  is_past_last_round_ = false;
  resent_to_ = arrivals_;
  for (const Slot& entry : entries_) resent_to_ = std::min(resent_to_, entry.arrival);
  index();
}

void Lineup::index() {
  awaited_.clear();
  for (Slot& entry : entries_) {
    if (may_be_resent(entry)) awaited_[{identity_of(entry.message), entry.arrival}] = &entry;
  }
}

void Lineup::give_up_on_broker() {
  for (Entry& entry : entries_) {
    entry.message.packet = 0;
    if (entry.need == Need::save_if_session_is_lost) entry.need = Need::save;
  }
  awaited_.clear();
  last_round_.clear();
}

bool Lineup::holds_unacknowledged() const { return std::ranges::any_of(entries_, is_unacknowledged); }

bool Lineup::holds_only_copy() const {
  return std::ranges::any_of(
      entries_, [](const Entry& entry) { return entry.message.is_stray && entry.need == Need::save; });
}

bool Lineup::fits_last_round() const {
  std::size_t bytes = last_round_bytes_;
  for (const Entry& entry : entries_) bytes += entry.message.payload.size();
  return last_round_.size() + entries_.size() <= round_size && bytes < round_bytes;
}

std::list<Lineup::Entry> Lineup::take_all() {
  awaited_.clear();
  std::list<Slot> all = std::exchange(entries_, {});
  return {std::move_iterator{all.begin()}, std::move_iterator{all.end()}};
}

}  // namespace tw::mqtt
