#pragma once

#include <functional>
#include <map>
#include <set>
#include <unordered_map>

#include "client/piecemeal.hpp"
#include "mqtt/settings.hpp"

namespace tw::mqtt {

/// Which port an incoming message goes to, and by which of the broker's queues.
class Routing {
 public:
  /// The port's handle is its place among `ports_by_shard`.
  struct Target : client::FoundPort {
    const InRoute* route = nullptr;

    /// Whether a message that comes again can be told from a new one.
    [[nodiscard]] bool has_identity() const { return port.client_tags || !route->id.empty(); }
  };

  /// `find` gives the ports of a pattern. Throws Error if a route does not fit them. `routes` outlives it.
  Routing(const std::vector<InRoute>& routes,
          const std::function<std::vector<client::FoundPort>(const std::string&)>& find);

  [[nodiscard]] const Target* target_of(const std::string& topic) const;
  [[nodiscard]] const std::map<ShardId, std::vector<client::FoundPort>>& ports_by_shard() const {
    return ports_;
  }
  /// One for each route.
  [[nodiscard]] const std::set<std::string>& filters() const { return filters_; }
  [[nodiscard]] bool takes_retained() const { return takes_retained_; }
  /// The only queue is called `stem`. One of several has a name that changes with the messages that it is
  /// to save, so it never holds any that an earlier bridge meant for it and this one does not. Each
  /// `naming` after 0 gives all of them other names.
  [[nodiscard]] history::BrokerQueue queue_for(ShardId shard, const std::string& stem,
                                               std::uint32_t naming) const;

 private:
  /// The filters of one route that have wildcards. They differ only in their keys.
  struct WildRoute {
    const InRoute* route = nullptr;
    std::map<std::string, std::size_t, std::less<>> by_key;  // Places in `by_filter_`.
  };

  void add(Target target);

  std::map<ShardId, std::vector<client::FoundPort>> ports_;
  std::map<ShardId, std::set<std::string>> topics_;
  std::unordered_map<std::string, std::uint32_t> handles_;
  std::set<std::string> filters_;
  std::unordered_map<std::string, Target> by_topic_;
  std::vector<std::pair<std::string, Target>> by_filter_;
  std::vector<WildRoute> wild_routes_;
  bool takes_retained_ = false;
};

}  // namespace tw::mqtt
