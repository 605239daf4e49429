#include "mqtt/repeats.hpp"

#include <xxhash.h>

#include <algorithm>
#include <bit>

namespace tw::mqtt {
namespace {

constexpr std::size_t most_topics = std::size_t{1} << 20U;
/// The copies of one message get their packet identifiers one after the other.
constexpr int most_copies = 16;
constexpr std::uint64_t most_rounds_open = 16;

bool follows_closely(std::uint16_t packet, std::uint16_t earlier) {
  const int distance = (packet - earlier + 65'535) % 65'535;
  return distance > 0 && distance < most_copies;
}

}  // namespace

std::uint64_t content_of(const Message& message) {
  return XXH3_64bits_withSeed(message.payload.data(), message.payload.size(),
                              XXH3_64bits(message.topic.data(), message.topic.size()));
}

void Repeats::restore(PortHandle port, const history::Bookmark& bookmark) {
  round_ = std::max(round_, (marks_[port] = std::bit_cast<Mark>(bookmark)).round);
  if (is_open(marks_[port])) open_round_ = round_;
}

bool Repeats::in_doubt() const {
  return std::ranges::any_of(marks_, [&](const auto& each) { return is_open(each.second); });
}

void Repeats::forget_session() {
  end_round();
  for (auto& [port, mark] : marks_) mark = {};
}

bool Repeats::is_copy(const Candidate& candidate, std::uint64_t content) {
  const Message& message = *candidate.message;
  if (message.subscriptions.empty() || message.is_stray) return false;
  if (latest_.size() > most_topics && !latest_.contains(message.topic)) latest_.clear();
  const auto [position, is_first] = latest_.try_emplace(message.topic);
  Copies& copies = position->second;
  // The last connection may have ended between two copies.
  if (const auto mark = marks_.find(candidate.port); is_first && mark != marks_.end() &&
                                                     mark->second.packet != 0 &&
                                                     follows_closely(message.packet, mark->second.packet))
    copies = {mark->second.content, {mark->second.subscription}};
  const bool is_copy =
      copies.content == content &&
      std::ranges::find_first_of(message.subscriptions, copies.subscriptions) == message.subscriptions.end();
  if (!is_copy) copies = {content};
  copies.subscriptions.insert(copies.subscriptions.end(), message.subscriptions.begin(),
                              message.subscriptions.end());
  return is_copy;
}

void Repeats::judge(std::span<Candidate> round, bool may_be_saved) {
  std::size_t resends = 0;
  for (std::size_t place = 0; place < round.size(); ++place) {
    Candidate& candidate = round[place];
    const Message& message = *candidate.message;
    const std::uint64_t content = content_of(message);
    if (is_copy(candidate, content)) candidate.verdict = Verdict::copy;
    if (!may_be_saved || !message.resent || ++resends > round_size) continue;
    const auto mark = marks_.find(candidate.port);
    if (mark == marks_.end() || !is_open(mark->second) || mark->second.packet != message.packet ||
        mark->second.content != content)
      continue;
    latest_[message.topic] = {content, message.subscriptions};
    for (Candidate& earlier : round.first(place + 1)) {
      if (earlier.port == candidate.port && earlier.message->resent && earlier.verdict == Verdict::fresh)
        earlier.verdict = Verdict::saved;
    }
  }
}

std::optional<history::Bookmark> Repeats::mark(PortHandle port, const Message& message) {
  if (message.packet == 0) return std::nullopt;
  open_round_ = round_;
  const std::uint32_t subscription = message.subscriptions.empty() ? 0 : message.subscriptions.front();
  return std::bit_cast<history::Bookmark>(
      marks_[port] = {round_, content_of(message), subscription, message.packet, 1});
}

bool Repeats::must_close() const { return open_round_ && round_ - *open_round_ >= most_rounds_open; }

history::Bookmark Repeats::close(PortHandle port) {
  open_round_.reset();
  Mark& mark = marks_[port];
  mark.round = round_;
  mark.open = 0;
  return std::bit_cast<history::Bookmark>(mark);
}

}  // namespace tw::mqtt
