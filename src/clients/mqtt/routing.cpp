#include "mqtt/routing.hpp"

#include <xxhash.h>

#include <boost/algorithm/string/replace.hpp>

#include "base/error.hpp"
#include "history/known_ids.hpp"
#include "mqtt/filters.hpp"
#include "mqtt/payload.hpp"

namespace tw::mqtt {
namespace {

/// A shard saves them with those of the queues before, in one request.
constexpr std::size_t most_topic_bytes = 800'000;

/// The level of `topic` at which the route has its mark. Empty if it has none.
std::string_view key_in(std::string_view topic, const InRoute& route) {
  const std::size_t mark = route.topic.find(index_mark);
  if (mark == std::string::npos) return {};
  for (auto levels = std::ranges::count(std::string_view{route.topic}.substr(0, mark), '/'); levels > 0;
       --levels)
    topic.remove_prefix(topic.find('/') + 1);
  return topic.substr(0, topic.find('/'));
}

void check_identity(const Routing::Target& target) {
  const InRoute& route = *target.route;
  const std::string& port = target.port.name;
  if (target.port.client_tags && (!route.id.empty() || route.at_least_once))
    throw Error("the route from {} takes no id or at_least_once, since the tags of {} tell a repeat",
                route.topic, port);
  if (route.takes_retained && !target.port.client_tags && !target.complete_reader.empty())
    throw Error("the route from {} could save a retained message twice, but {} feeds {}, which is complete",
                route.topic, port, target.complete_reader);
  if (target.has_identity()) return;
  constexpr std::string_view name_an_id =
      "id = \"FIELD\", where the device gives each message another value of that field";
  if (!target.complete_reader.empty())
    throw Error(
        "the route from {} could save a message twice, but {} feeds {}, which is complete. Give it {}",
        route.topic, port, target.complete_reader, name_an_id);
  if (!route.at_least_once) {
    throw Error(
        "the route from {} cannot tell a resent message from a new one. Give it {}, or at_least_once = true "
        "if {} may get a message twice",
        route.topic, name_an_id, port);
  }
}

}  // namespace

Routing::Routing(const std::vector<InRoute>& routes,
                 const std::function<std::vector<client::FoundPort>(const std::string&)>& find) {
  std::map<ShardId, std::set<std::uint32_t>> with_ids;
  for (const InRoute& route : routes) {
    const std::vector<client::FoundPort> found = find(route.port);
    if (found.size() > 1 && route.topic.find(index_mark) == std::string::npos)
      throw Error("{} names {} ports, so the topic {} needs a {{}} for the index", route.port, found.size(),
                  route.topic);
    for (const client::FoundPort& each : found) {
      add({each, &route});
      if (!route.id.empty()) with_ids[each.shard].insert(each.federate);
      if (with_ids[each.shard].size() > history::KnownIds::most_ports)
        throw Error("a shard keeps the ids of {} ports at most; spread {} over more nodes",
                    history::KnownIds::most_ports, route.port);
    }
    takes_retained_ = takes_retained_ || route.takes_retained;
    filters_.insert(boost::replace_all_copy(route.topic, index_mark, "+"));
  }
  std::size_t bytes = 0;
  for (const auto& [topic, target] : by_topic_) bytes += sizeof(std::uint32_t) + topic.size();
  if (ports_.size() > 1 && bytes > most_topic_bytes)
    throw Error(
        "the ports' topics have {} bytes in all, and the limit is {}; share them among several bridges",
        bytes, most_topic_bytes);
}

void Routing::add(Target target) {
  RawPort& port = target.port;
  if (!target.is_ingress) throw Error("{} is not an ingress port", port.name);
  check_format(target.route->format, *port.schema, port.name);
  if (port.client_tags != (target.route->format == Format::envelope))
    throw Error("{}: the envelope format is for the ports where the client tags, and they need it",
                port.name);
  const std::string topic = topic_for(target.route->topic, port.name);
  check_identity(target);

  const auto [known, is_new] = handles_.try_emplace(port.name, ports_[target.shard].size());
  port.handle = known->second;
  if (is_new) ports_[target.shard].push_back(static_cast<const client::FoundPort&>(target));
  topics_[target.shard].insert(topic);
  if (has_wildcard(topic)) {
    if (wild_routes_.empty() || wild_routes_.back().route != target.route)
      wild_routes_.push_back({target.route});
    wild_routes_.back().by_key.emplace(key_in(topic, *target.route), by_filter_.size());
    by_filter_.emplace_back(topic, target);
  } else if (!by_topic_.try_emplace(topic, target).second) {
    throw Error("two routes take the topic {}", topic);
  }
}

const Routing::Target* Routing::target_of(const std::string& topic) const {
  if (const auto found = by_topic_.find(topic); found != by_topic_.end()) return &found->second;
  for (const WildRoute& wild : wild_routes_) {
    const auto place = wild.by_key.find(key_in(topic, *wild.route));
    if (place == wild.by_key.end()) continue;
    const auto& [filter, target] = by_filter_[place->second];
    if (covers(filter, topic)) return &target;
  }
  return nullptr;
}

history::BrokerQueue Routing::queue_for(ShardId shard, const std::string& stem, std::uint32_t naming) const {
  if (ports_.size() == 1 && naming == 0) return {stem, without_covered(filters_)};
  const std::vector<std::string> own = without_covered(topics_.at(shard));
  Bytes meaning = to_bytes(own);
  // What a wildcard is to save depends on the routes that win over it.
  if (std::ranges::any_of(own, has_wildcard)) {
    std::set<std::string> others;
    for (const auto& [topic, target] : by_topic_) {
      if (target.shard != shard) others.insert(topic);
    }
    for (const std::string& topic : others) encode(meaning, topic);
    for (const auto& [filter, target] : by_filter_) {
      encode(meaning, filter);
      encode(meaning, target.shard == shard);
    }
  }
  return {fmt::format("{}{:012x}", stem, XXH3_64bits_withSeed(meaning.data(), meaning.size(), naming) >> 16U),
          own};
}

}  // namespace tw::mqtt
