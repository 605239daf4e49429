#include "shard/serve/subscriptions.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "history/batch.hpp"
#include "shard/envelope.hpp"
#include "shard/lead/flush_timer.hpp"

namespace tw::shard {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t least_shared_channels = 1024;
constexpr Duration heartbeat = 100ms;

}  // namespace

void Subscriptions::subscribe(ClientId client, const protocol::Subscribe& request) {
  const auto refuse = [&](std::string reason) {
    reply(parts_.network, client, protocol::Refused{.reason = std::move(reason)});
  };
  std::vector<Channel> channels = request.channels;
  std::uint32_t durable = none;
  Bookmark place{{parts_.gate.released() + 1}};
  if (!request.durable.empty()) {
    const auto& known = parts_.spec.subscribers;
    const auto found = std::ranges::find(known, request.durable, &SubscriberSpec::name);
    if (found == known.end())
      return refuse(fmt::format("there is no durable subscriber \"{}\" here", request.durable));
    durable = static_cast<std::uint32_t>(found - known.begin());
    channels = {found->channel};
    place.cursor = positions_[durable];
  } else if (!are_outputs(channels, parts_.spec)) {
    return refuse("there is no such output in this shard");
  } else if (request.start == protocol::Start::earliest) {
    place.cursor = protocol::earliest_cursor;
  }
  place.cursor = request.cursor.value_or(place.cursor);
  place.seeking = durable == none && place.cursor == protocol::earliest_cursor;
  if (place.seeking) place.cursor = {trimmer_.holds_whole_window() ? parts_.log.first() : 1};
  Feed feed{.reading = {std::move(channels), parts_.spec}, .place = place, .durable = durable};
  const protocol::Subscribed answer{request.cursor.value_or(resume_at(feed))};
  const bool asks_its_place = durable != none && !request.cursor;
  feed.answered = !asks_its_place;
  forget(client);
  Feed& kept = feeds_.emplace(client, std::move(feed)).first->second;
  for (const Channel channel : kept.reading.channels()) channels_[channel].subscribed = true;
  readers_.resize(parts_.spec.own_channels());
  for (const Channel channel : kept.reading.channels()) {
    if (readers_[channel].empty() || readers_[channel].back() != &kept) readers_[channel].push_back(&kept);
  }
  if (!asks_its_place) return reply(parts_.network, client, answer);
  // A deposed leader could give a place that has since been acknowledged and trimmed. Committing rules that
  // out.
  parts_.note(history::SubscriberPosition{durable, place.cursor});
  parts_.after_commit([this, client, answer] {
    const auto found = feeds_.find(client);
    if (found == feeds_.end()) return;
    found->second.answered = true;
    reply(parts_.network, client, answer);
  });
}

void Subscriptions::forget(ClientId client) {
  const auto found = feeds_.find(client);
  if (found == feeds_.end()) return;
  for (const Channel channel : found->second.reading.channels())
    std::erase(readers_[channel], &found->second);
  feeds_.erase(found);
}

void Subscriptions::acknowledge(ClientId client, history::Cursor cursor) {
  const auto found = feeds_.find(client);
  const protocol::Refused refusal{.reason =
                                      "only a durable subscriber acknowledges, and only what it was sent"};
  if (found == feeds_.end() || found->second.durable == none) return reply(parts_.network, client, refusal);
  history::Cursor& position = positions_[found->second.durable];
  if (cursor > history::Cursor{parts_.gate.released() + 1}) {
    // A later leader may have sent it. Only a commit shows that there is none.
    parts_.note(history::SubscriberPosition{found->second.durable, position});
    return parts_.reply_after_commit(client, refusal);
  }
  if (cursor > position) {
    position = cursor;
    parts_.note(history::SubscriberPosition{found->second.durable, cursor});
  }
  parts_.reply_after_commit(client, protocol::Acknowledged{position});
}

bool Subscriptions::borrows(const Feed& feed) const {
  return feed.place.cursor.index < parts_.log.first() && !trimmer_.holds_whole_window() &&
         !(feed.lenders && feed.lenders->exhausted());
}

Duration Subscriptions::borrow(ClientId client, Feed& feed, Duration now) {
  if (!feed.lenders) feed.lenders.emplace(other_copies(parts_.spec, node_), now);
  if (const std::optional<WorkerAddress> lender = feed.lenders->poll(now)) {
    const Fetch question{ForMessages{client, feed.reading.channels()}, feed.place.cursor.index,
                         parts_.log.first() - 1};
    parts_.network.send(*lender, to_other_copy(Envelope::Kind::fetch, parts_.spec.id, question), nullptr);
  }
  return feed.lenders->ask_at();
}

void Subscriptions::on_fetched(WorkerAddress from, Fetched answer, Duration now) {
  const Fetch& question = answer.question;
  const auto& [client, channels] = std::get<ForMessages>(question.use);
  const auto found = feeds_.find(client);
  if (found == feeds_.end()) return;
  Feed& feed = found->second;
  if (!feed.lenders || feed.place.cursor.index != question.first || feed.reading.channels() != channels)
    return;
  bool lacks = answer.first > (feed.place.seeking ? question.last : question.first);
  for (const storage::Entry& entry : answer.take_entries())
    lacks = lacks || !feed.reading.take(entry, std::nullopt, feed.place, feed.unsent);
  using enum Fetcher::Outcome;
  feed.lenders->on_answer(from,
                          feed.place.cursor.index != question.first ? progress
                          : lacks                                   ? lacking
                                                                    : none_yet,
                          now);
}

bool Subscriptions::read_on(ClientId client, Feed& feed) {
  Bookmark& place = feed.place;
  const Index index = place.cursor.index;
  if (!place.seeking && share(index) && place.cursor.index != index) return true;
  if (place.seeking) place.cursor.index = std::max(index, parts_.log.first());
  if (place.cursor.index >= head_) return false;
  if (place.cursor.index >= parts_.log.first()) {
    const std::optional<storage::Entry> entry = parts_.log.read(place.cursor.index);
    if (!entry) return false;
    std::optional<Index> kept_from;
    if (feed.durable != none) kept_from = positions_[feed.durable].index;
    if (feed.reading.take(*entry, kept_from, place, feed.unsent)) return true;
  }
  if (!feed.unsent.empty()) parts_.network.send(client, feed.unsent.finish(place.cursor, false));
  const protocol::Refused refusal{
      .reason =
          "the messages at that cursor are older than the replay window, and are gone; "
          "a durable subscriber would have kept them"};
  if (feed.durable == none) {
    reply(parts_.network, client, refusal);
  } else {
    // It may rest on an acknowledgement that a later leader does not have. Only a commit shows that there is
    // none.
    parts_.note(history::SubscriberPosition{feed.durable, positions_[feed.durable]});
    parts_.reply_after_commit(client, refusal);
  }
  forget(client);
  return false;
}

// The nearest go first, and are then served with the head. In turns, many would never overtake the log.
bool Subscriptions::catch_up(const Quantum& quantum) {
  std::vector<std::pair<Index, ClientId>> behind;
  for (const auto& [client, feed] : feeds_) {
    if (feed.place.cursor.index < head_ && feed.answered && !borrows(feed) && !is_congested(client))
      behind.emplace_back(feed.place.cursor.index, client);
  }
  std::ranges::sort(behind, std::greater{});
  bool worked = false;
  for (const auto& [index, client] : behind) {
    Feed& feed = feeds_.at(client);
    while (feed.place.cursor.index < head_ && read_on(client, feed)) {
      worked = true;
      if (quantum.is_over()) return true;
    }
  }
  return worked;
}

void Subscriptions::advance_head(const Quantum& quantum) {
  const Index end = parts_.gate.released() + 1;
  while (head_ < end) {
    head_ = share(head_) ? head_ + 1 : end;
    if (head_ < end && quantum.is_over()) return;
  }
}

bool Subscriptions::share(Index index) {
  // A pass cannot stop midway, so it serves each output about twice at most. Other feeds wait for their turn.
  const std::size_t most_channels = std::max<std::size_t>(2 * readers_.size(), least_shared_channels);
  std::size_t channels = 0;
  bool wanted = false;
  for (auto& [client, feed] : feeds_) {
    feed.sharing = channels < most_channels && feed.place.cursor.index == index && feed.answered &&
                   !feed.place.seeking && !is_congested(client);
    feed.taken = 0;
    wanted = wanted || feed.sharing;
    if (feed.sharing) channels += feed.reading.channels().size();
  }
  const auto entry = wanted && index >= parts_.log.first() ? parts_.log.read(index) : std::nullopt;
  if (!entry || entry->thin) return false;
  history::scan_batch(*entry->payload, [&](const history::Emit& emit) {
    for (Feed* const feed : readers_[emit.channel]) {
      if (!feed->sharing || ++feed->taken <= feed->place.cursor.taken) continue;
      feed->unsent.add(emit.channel, emit.tag, emit.payload, {index, feed->taken});
    }
  });
  for (auto& [client, feed] : feeds_) {
    if (feed.sharing) feed.place.cursor = {index + 1};
  }
  return true;
}

void Subscriptions::send_due(ClientId client, Feed& feed, Duration now, std::optional<Index> stopped_after) {
  const bool at_stop = stopped_after && feed.place.cursor.index > *stopped_after;
  const bool news = std::exchange(feed.told_of_stop, at_stop) != at_stop;
  if (!news && feed.unsent.empty() && now < feed.send_at) return;
  parts_.network.send(client, feed.unsent.finish(resume_at(feed), at_stop));
  feed.send_at = now + heartbeat;
}

history::Cursor Subscriptions::resume_at(const Feed& feed) const {
  return feed.place.seeking && borrows(feed) ? protocol::earliest_cursor : feed.place.cursor;
}

bool Subscriptions::is_congested(ClientId client) const {
  return parts_.network.unsent(client) > full_batch_bytes;
}

Duration Subscriptions::poll(const Quantum& quantum, Duration now, std::optional<Index> stopped_after) {
  const Index old_head = head_;
  advance_head(quantum);
  Duration wake = head_ > parts_.gate.released() ? forever : now;
  for (auto& [client, feed] : feeds_) {
    if (!feed.answered) continue;
    if (feed.unsent.empty() && is_congested(client)) {
      wake = std::min(wake, now + flush_time(parts_.spec));
      continue;
    }
    if (borrows(feed)) {
      wake = std::min(wake, borrow(client, feed, now));
    } else if (head_ != old_head && feed.place.cursor.index < head_) {
      wake = now;  // For `catch_up`.
    }
    send_due(client, feed, now, stopped_after);
    wake = std::min(wake, feed.send_at);
  }
  return wake;
}

bool Subscriptions::sent(Index index) const {
  return std::ranges::all_of(feeds_, [&](const auto& feed) {
    return feed.second.place.cursor.index > index || is_congested(feed.first);
  });
}

}  // namespace tw::shard
