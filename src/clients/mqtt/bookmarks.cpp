#include "mqtt/bookmarks.hpp"

#include <xxhash.h>

namespace tw::mqtt {
namespace {

bool is_bookmarked(const Message& message, const history::Bookmark& bookmark) {
  const auto [round, content, numbers] = bookmark;
  return message.packet == static_cast<std::uint16_t>(numbers >> 32U) &&
         content == XXH3_64bits_withSeed(message.payload.data(), message.payload.size(),
                                         XXH3_64bits(message.topic.data(), message.topic.size()));
}

}  // namespace

void pass_over_bookmarked(Lineup& lineup, Inbound& inbound) {
  std::map<std::string_view, std::vector<Message*>> resends;  // By port.
  lineup.visit([&](Message& message) {
    const Routing::Target* target = message.resent ? inbound.routing.target_of(message.topic) : nullptr;
    if (target == nullptr || target->route->id.empty()) return;
    const auto bookmark = inbound.feeds.at(target->shard).bookmark_on(target->port);
    if (!bookmark) return;
    resends[target->port.name].push_back(&message);
    if (!is_bookmarked(message, *bookmark)) return;
    for (Message* saved : std::exchange(resends[target->port.name], {})) {
      if (!std::exchange(saved->went_ahead, true)) ++inbound.shared.counts.repeated;
    }
  });
}

}  // namespace tw::mqtt
