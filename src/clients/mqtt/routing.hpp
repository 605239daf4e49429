#pragma once

#include <functional>
#include <set>
#include <unordered_map>

#include "mqtt/settings.hpp"
#include "tagwarden/client_publisher.hpp"

namespace tw::mqtt {

/// Which port an incoming message goes to.
class Routing {
 public:
  struct Target {
    RawPort port;
    Format format = Format::json;
  };

  /// `find` gives the ports of a pattern. Throws Error if a route does not fit them.
  Routing(const std::vector<InRoute>& routes,
          const std::function<std::vector<RawPort>(const std::string&)>& find);

  [[nodiscard]] const Target* target_of(const std::string& topic) const;
  [[nodiscard]] const std::vector<RawPort>& ports() const { return ports_; }
  [[nodiscard]] const std::set<std::string>& filters() const { return filters_; }

 private:
  void add(const InRoute& route, const std::vector<RawPort>& ports);

  std::vector<RawPort> ports_;
  std::set<std::string> filters_;
  std::unordered_map<std::string, Target> by_topic_;
  std::vector<std::pair<std::string, Target>> by_filter_;
};

}  // namespace tw::mqtt
