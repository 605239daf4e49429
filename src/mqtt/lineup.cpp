#include "mqtt/lineup.hpp"

#include <algorithm>

namespace tw::mqtt {
namespace {

constexpr std::size_t round_bytes = std::size_t{16} << 20U;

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
    // A restored broker gives the identifiers that it has lost to new messages, which may be equal.
    if (entry.message.resent && has_packet) {
      add_resend(std::move(entry));
    } else {
      entries_.push_back(std::move(entry));
    }
  }
}

void Lineup::add_resend(Entry entry) {
  const Identity identity = identity_of(entry.message);
  if (const auto stray = awaited_.extract(identity)) {
    stray.mapped()->message = std::move(entry.message);
    stray.mapped()->need = std::max(stray.mapped()->need, entry.need);
  } else if (std::ranges::find(last_round_, identity) != last_round_.end()) {
    entries_.insert(std::ranges::find(entries_, false, &Entry::is_of_last_round),
                    {std::move(entry.message), Need::none, true});
  } else {
    entries_.push_back(std::move(entry));
  }
}

void Lineup::sort(const std::function<std::optional<PortAndTag>(const Message&)>& tag_of) {
  std::unordered_map<PortHandle, std::vector<std::pair<Tag, Entry*>>> ports;
  for (Entry& entry : entries_) {
    if (const auto found = tag_of(entry.message)) ports[found->first].emplace_back(found->second, &entry);
  }
  for (const auto& [port, places] : ports) {
    std::vector<std::pair<Tag, Entry>> sorted;
    sorted.reserve(places.size());
    for (const auto& [tag, entry] : places) sorted.emplace_back(tag, std::move(*entry));
    std::ranges::stable_sort(sorted, {}, &std::pair<Tag, Entry>::first);
    for (std::size_t each = 0; each < sorted.size(); ++each)
      *places[each].second = std::move(sorted[each].second);
  }
  index();
}

std::vector<Message> Lineup::take_round(bool all_resent) {
  std::vector<Message> round;
  const Entry* later = nullptr;  // One that has come, and so shows that the strays before it are lost.
  for (std::size_t bytes = 0; !entries_.empty() && round.size() < round_size && bytes < round_bytes;
       entries_.pop_front()) {
    auto& [message, need, is_of_last_round] = entries_.front();
    if (later == &entries_.front()) later = nullptr;
    if (is_awaited(entries_.front())) {
      if (!all_resent && later == nullptr) {
        const auto found = std::ranges::find_if(entries_, is_unacknowledged);
        if (found == entries_.end()) break;
        later = &*found;
      }
      const auto known = awaited_.find(identity_of(message));
      if (known != awaited_.end() && known->second == &entries_.front()) awaited_.erase(known);
      message.packet = 0;
    }
    if (message.is_stray && need != Need::save) continue;
    bytes += round.emplace_back(std::move(message)).payload.size();
  }
  if (round.empty()) return round;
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
  index();
}

void Lineup::index() {
  awaited_.clear();
  for (Entry& entry : entries_) {
    if (is_awaited(entry)) awaited_[identity_of(entry.message)] = &entry;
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
  return std::exchange(entries_, {});
}

}  // namespace tw::mqtt
