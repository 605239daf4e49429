#pragma once

#include "client/operator.hpp"
#include "web/archive.hpp"
#include "web/http.hpp"
#include "web/live.hpp"
#include "web/poller.hpp"
#include "web/trend.hpp"

namespace tw::web {

/// The node that serves the page.
struct Site {
  NodeId node = 0;
  client::Address address;
  std::uint64_t process = 0;
  client::Topology topology;  // Its nodes and shards need not be filled in.
  std::filesystem::path identity;
  std::function<Plan()> load_plan;
  std::function<std::shared_ptr<const NodeMap>()> nodes;
  std::function<Time()> now;
  std::function<void(const std::string&)> warn;

  [[nodiscard]] ClientOptions client_options() const {
    return {.timeout = std::chrono::seconds{3}, .identity = identity};
  }
};

/// All that a node knows of the whole federation, for as long as somebody looks at its page.
class Watch final : Poller::Listener {
 public:
  /// `site` outlives this. Use it on the thread of `io`. Throws Error and ClientError, as does `answer`.
  Watch(boost::asio::io_context& io, const Site& site);

  Response answer(const Request& request);
  [[nodiscard]] bool is_outdated() const { return site_.nodes() != nodes_; }

 private:
  [[nodiscard]] bool is_gone(NodeId node) const override;
  protocol::GetReading question_for(NodeId node) override;
  bool on_reading(NodeId node, protocol::Reading reading) override;
  void on_failure(NodeId node, const std::string& cause) override;
  void on_round() override;

  [[nodiscard]] client::Topology topology() const;
  [[nodiscard]] std::size_t nodes_lately_heard_of() const;
  void update_survey();
  void update_settings();
  [[nodiscard]] bool knows_settings() const;
  void regroup();
  [[nodiscard]] Json elsewhere() const;
  Json live();

  const Site& site_;
  std::shared_ptr<const NodeMap> nodes_ = site_.nodes();
  Plan plan_;  // As this version of the settings has it.
  std::uint64_t settings_version_ = 0;
  bool has_heard_decider_ = false;  // Until then the stored plan may be long out of date.
  bool has_fleet_ = has_pools(plan_);
  audit::Graph graph_{plan_};
  Legend legend_ = make_legend(plan_);
  client::Survey survey_ = client::Operator{{site_.address.text()}, site_.client_options()}.outline();
  std::map<NodeId, client::NodeAnswer> answers_;  // Not in the survey yet.
  std::map<NodeId, client::Instant> asked_at_;
  std::map<NodeId, client::Instant> heard_of_;  // What is known of each is no older than this.
  std::map<NodeId, Time> last_seen_;
  report::Absences absences_;
  std::vector<std::map<ShardId, Index>> next_pages_;  // For each node's copies.
  Trend trend_;
  Archive archive_{plan_, graph_, legend_};
  bool skipped_records_ = false;
  client::Instant regroup_at_;
  Poller poller_;
};

}  // namespace tw::web
