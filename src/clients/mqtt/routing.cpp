#include "mqtt/routing.hpp"

#include <mosquitto.h>

#include <boost/algorithm/string/replace.hpp>

#include "base/error.hpp"
#include "mqtt/payload.hpp"

namespace tw::mqtt {

Routing::Routing(const std::vector<InRoute>& routes,
                 const std::function<std::vector<RawPort>(const std::string&)>& find) {
  for (const InRoute& route : routes) add(route, find(route.port));
}

void Routing::add(const InRoute& route, const std::vector<RawPort>& ports) {
  if (ports.size() > 1 && route.topic.find(index_mark) == std::string::npos)
    throw Error("{} names {} ports, so the topic {} needs a {{}} for the index", route.port, ports.size(),
                route.topic);
  for (const RawPort& port : ports) {
    check_format(route.format, *port.schema, port.name);
    if (port.client_tags != (route.format == Format::envelope))
      throw Error("{}: the envelope format is for the ports where the client tags, and they need it",
                  port.name);
    std::string topic = topic_for(route.topic, port.name);
    if (topic.find_first_of("+#") != std::string::npos) {
      by_filter_.emplace_back(std::move(topic), Target{port, route.format});
    } else if (!by_topic_.try_emplace(topic, Target{port, route.format}).second) {
      throw Error("two routes take the topic {}", topic);
    }
    ports_.push_back(port);
  }
  filters_.insert(boost::replace_all_copy(route.topic, index_mark, "+"));
}

const Routing::Target* Routing::target_of(const std::string& topic) const {
  if (const auto found = by_topic_.find(topic); found != by_topic_.end()) return &found->second;
  for (const auto& [filter, target] : by_filter_) {
    bool matches = false;
    mosquitto_topic_matches_sub(filter.c_str(), topic.c_str(), &matches);
    if (matches) return &target;
  }
  return nullptr;
}

}  // namespace tw::mqtt
