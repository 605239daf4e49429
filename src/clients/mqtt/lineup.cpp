#include "mqtt/lineup.hpp"

#include <xxhash.h>

#include <algorithm>

#include "base/error.hpp"
#include "history/known_ids.hpp"
#include "mqtt/payload.hpp"

namespace tw::mqtt {
namespace {

constexpr std::size_t round_bytes = std::size_t{16} << 20U;
static_assert(round_size <= history::KnownIds::latest_kept);

}  // namespace

history::MessageId id_of(const Message& message) {
  const XXH128_hash_t hash = XXH3_128bits_withSeed(message.payload.data(), message.payload.size(),
                                                   XXH3_64bits(message.topic.data(), message.topic.size()));
  return {hash.low64, hash.high64};
}

void Lineup::add(std::deque<Message> messages, std::size_t stored) {
  for (std::size_t each = 0; each < messages.size(); ++each) {
    const Routing::Target* target = routing_.target_of(messages[each].topic);
    if (messages[each].expiry && target != nullptr && !target->port.client_tags) with_expiry_.insert(target);
    // What is resent has outlived a connection. Or each try that broke at once would add a copy of it.
    const bool is_stored = each < stored || messages[each].resent;
    Entry entry{std::move(messages[each]), target, is_stored};
    if (strays_.empty() || entry.message.packet == 0) {
      entries_.push_back(std::move(entry));
    } else if (const auto stray = strays_.extract(id_of(entry.message))) {
      for (const Place earlier : std::exchange(behind_strays_, {}))
        entries_.splice(stray.mapped(), entries_, earlier);
      entry.message.went_ahead = entry.message.went_ahead || stray.mapped()->message.went_ahead;
      *stray.mapped() = std::move(entry);
    } else {
      behind_strays_.push_back(entries_.insert(entries_.end(), std::move(entry)));
    }
  }
}

void Lineup::sort_by_tag() {
  std::map<std::string_view, std::vector<std::pair<Tag, Entry*>>> ports;
  for (Entry& entry : entries_) {
    if (entry.target == nullptr || !entry.target->port.client_tags) continue;
    try {
      const RawPort& port = entry.target->port;
      const Reading reading = read_payload(
          *entry.target->route, *port.schema, entry.message.payload, [](const std::string&) {},
          entry.target->enumerators.get());
      ports[port.name].emplace_back(reading.tag.value_or(reading.progress.value_or(Tag{})), &entry);
    } catch (const Error&) {
      continue;  // It is rejected in its turn.
    }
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

void Lineup::visit(const std::function<void(Message&)>& visitor) {
  for (Entry& entry : entries_) visitor(entry.message);
}

std::vector<Message> Lineup::take_round() {
  std::vector<Message> round;
  for (std::size_t bytes = 0; !entries_.empty() && round.size() < round_size && bytes < round_bytes;
       entries_.pop_front()) {
    Message& message = round.emplace_back(std::move(entries_.front().message));
    bytes += message.payload.size();
    if (!behind_strays_.empty() && behind_strays_.front() == entries_.begin()) behind_strays_.pop_front();
    if (!message.is_stray) continue;
    strays_.erase(id_of(message));
    message.packet = 0;
  }
  return round;
}

bool Lineup::may_expire(const Entry& entry) const {
  return !entry.message.expiry && entry.message.packet != 0 && with_expiry_.contains(entry.target);
}

const Message* Lineup::first_that_may_expire() const {
  for (std::size_t count = 0; const Entry& entry : entries_) {
    if (count++ == round_size) break;
    if (may_expire(entry) && entry.is_stored) return &entry.message;
  }
  return nullptr;
}

void Lineup::end_connection() {
  for (Entry& entry : entries_) entry.message.is_stray = true;
  index();
}

void Lineup::give_up_on_broker() {
  for (Entry& entry : entries_) entry.message.packet = 0;
}

std::vector<Message> Lineup::leave_to_broker() {
  const auto is_resent_and_stamped = [](const Entry& entry) {
    return entry.message.is_stray && entry.message.packet != 0 &&
           (entry.target == nullptr || !entry.target->port.client_tags);
  };
  const auto has_id = [&](const Entry& entry) {
    return is_resent_and_stamped(entry) && entry.target != nullptr && entry.target->has_identity();
  };
  const bool ids_fit = std::ranges::count_if(entries_, has_id) <= history::KnownIds::most_kept / 2;
  // Only the broker knows if they have expired. The rest of their ports' go too, which keeps the order.
  std::set<const Routing::Target*> in_doubt;
  for (const Entry& entry : entries_) {
    if (may_expire(entry)) in_doubt.insert(entry.target);
  }
  std::vector<Message> at_risk;
  std::erase_if(entries_, [&](const Entry& entry) {
    if (in_doubt.contains(entry.target) && is_resent_and_stamped(entry) && entry.is_stored) return true;
    if (!has_id(entry)) return is_resent_and_stamped(entry) && entry.is_stored;
    if (!ids_fit && !entry.is_stored) at_risk.push_back(entry.message);
    return !ids_fit;
  });
  index();
  return at_risk;
}

void Lineup::index() {
  strays_.clear();
  behind_strays_.clear();
  for (auto place = entries_.begin(); place != entries_.end(); ++place) {
    if (place->message.is_stray && place->target != nullptr && place->target->has_identity())
      strays_.try_emplace(id_of(place->message), place);
  }
}

bool Lineup::holds_strays() const {
  return std::ranges::any_of(entries_, [](const Entry& entry) { return entry.message.is_stray; });
}

}  // namespace tw::mqtt
