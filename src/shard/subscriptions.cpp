#include "shard/subscriptions.hpp"

#include <algorithm>

#include "base/error.hpp"

namespace tw::shard {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t bytes_per_poll = 256 * std::size_t{1024};
constexpr std::size_t max_unsent_bytes = std::size_t{1} << 20U;
constexpr Duration heartbeat = 100ms;
constexpr Duration congestion_retry = 2ms;

}  // namespace

void Subscriptions::subscribe(ClientId client, const protocol::Subscribe& request) {
  const auto refuse = [&](std::string reason) {
    reply(parts_.network, client, protocol::Refused{.reason = std::move(reason)});
  };
  Feed feed{.channels = std::vector<bool>(parts_.spec.own_channels()),
            .cursor = {parts_.gate.released() + 1}};
  if (!request.durable.empty()) {
    const auto& known = parts_.spec.subscribers;
    const auto found = std::ranges::find(known, request.durable, &SubscriberSpec::name);
    if (found == known.end())
      return refuse(fmt::format("there is no durable subscriber \"{}\" here", request.durable));
    feed.durable = static_cast<std::uint32_t>(found - known.begin());
    feed.channels[found->channel] = true;
    feed.cursor = parts_.tables.subscribers[feed.durable];
  } else {
    for (const Channel channel : request.channels) {
      if (channel >= feed.channels.size()) return refuse("there is no such output in this shard");
      feed.channels[channel] = true;
    }
    feed.seeking = !request.cursor && request.start == protocol::Start::earliest;
    if (feed.seeking) feed.cursor = {parts_.log.first()};
  }
  feed.cursor = request.cursor.value_or(feed.cursor);
  reply(parts_.network, client, protocol::Subscribed{feed.cursor});
  feeds_[client] = std::move(feed);
}

void Subscriptions::acknowledge(ClientId client, history::Cursor cursor) {
  const auto found = feeds_.find(client);
  if (found == feeds_.end() || found->second.durable == none ||
      cursor > history::Cursor{parts_.gate.released() + 1}) {
    return reply(
        parts_.network, client,
        protocol::Refused{.reason = "only a durable subscriber acknowledges, and only what it was sent"});
  }
  history::Cursor& position = parts_.tables.subscribers[found->second.durable];
  if (cursor > position) {
    position = cursor;
    parts_.engine.note(history::SubscriberPosition{found->second.durable, cursor});
  }
  parts_.reply_after_commit(client, protocol::Acknowledged{position});
}

Subscriptions::Progress Subscriptions::collect(Feed& feed, std::vector<protocol::Message>& messages) {
  for (std::size_t bytes = 0; feed.cursor.index <= parts_.gate.released();) {
    if (bytes >= bytes_per_poll) return Progress::more;
    if (feed.seeking) feed.cursor.index = std::max(feed.cursor.index, parts_.log.first());
    const Index index = feed.cursor.index;
    if (index < parts_.log.first()) return Progress::lost;
    const std::optional<storage::Entry> entry = parts_.log.read(index);
    if (!entry) break;
    bytes += entry->payload->size();
    const bool kept_for_it = feed.durable != none && index >= parts_.tables.subscribers[feed.durable].index;
    if (!entry->thin || kept_for_it) {
      feed.seeking = false;
      std::uint32_t taken = 0;
      history::scan_batch(*entry->payload, [&](const history::Emit& emit) {
        if (!feed.channels[emit.channel] || ++taken <= feed.cursor.taken) return;
        messages.push_back({emit.channel, emit.tag, copy_of(emit.payload), {index, taken}});
      });
    } else if (!feed.seeking) {
      return Progress::lost;
    }
    feed.cursor = {index + 1};
  }
  return Progress::waiting;
}

bool Subscriptions::is_congested(ClientId client) const {
  return parts_.network.unsent(client) > max_unsent_bytes;
}

Duration Subscriptions::poll(Duration now) {
  Duration wake = forever;
  for (auto next = feeds_.begin(); next != feeds_.end();) {
    const auto current = next++;
    auto& [client, feed] = *current;
    if (is_congested(client)) {
      wake = std::min(wake, now + congestion_retry);
      continue;
    }
    protocol::Messages update;
    const Progress progress = collect(feed, update.messages);
    if (!update.messages.empty() || now >= feed.speak_at) {
      update.after = feed.cursor;
      reply(parts_.network, client, std::move(update));
      feed.speak_at = now + heartbeat;
    }
    wake = std::min(wake, progress == Progress::more ? now : feed.speak_at);
    if (progress != Progress::lost) continue;
    reply(parts_.network, client,
          protocol::Refused{.reason =
                                "the messages at that cursor are older than the replay window, and are gone; "
                                "a durable subscriber would have kept them"});
    feeds_.erase(current);
  }
  return wake;
}

bool Subscriptions::sent(Index index) const {
  return std::ranges::all_of(
      feeds_, [&](const auto& feed) { return feed.second.cursor.index > index || is_congested(feed.first); });
}

}  // namespace tw::shard
