#include "web/watch.hpp"

#include "base/json.hpp"
#include "base/units.hpp"
#include "health/schedule.hpp"
#include "model/node_map.hpp"
#include "model/stop_plan.hpp"
#include "order/settings.hpp"
#include "trust/web_keys.hpp"
#include "web/gate.hpp"
#include "web/live.hpp"
#include "web/outline.hpp"

namespace tw::web {
namespace {

constexpr std::size_t most_links = 8;
/// Besides the round. A node that does not answer is given up on well within this.
constexpr Duration oldest_reading = std::chrono::seconds{4};

Response reply(const Json& json) { return {.body = json_line(json), .type = json_type}; }

}  // namespace

Watch::Watch(boost::asio::io_context& io, const Site& site)
    : site_(site),
      plan_(site.load_plan()),
      next_pages_(survey_.nodes.size()),
      trend_(survey_.nodes.size(), site.now()),
      poller_(io, topology(), *this) {
  if (survey_.nodes.size() != nodes_->cluster().nodes.size()) throw Unavailable("The nodes are changing.");
  plan_.cluster = nodes_->cluster();
  for (const ShardSpec& shard : plan_.shards) {
    for (const NodeId node : nodes_->homes_of(shard.id, shard.copies).all()) next_pages_[node][shard.id] = 0;
  }
}

// If no other node knows of one of its shards, it may still have that.
bool Watch::is_gone(NodeId node) const {
  return survey_.nodes[node].is_gone && std::ranges::all_of(next_pages_[node], [this](const auto& shard) {
           return survey_.shards[shard.first].leader() != nullptr;
         });
}

client::Topology Watch::topology() const {
  client::Topology topology = site_.topology;
  for (const client::NodeState& node : survey_.nodes) topology.nodes.push_back(node.entry);
  return topology;
}

/// Every copy keeps a shard's incidents. The leader is asked, or without one the first copy in reach.
protocol::GetReading Watch::question_for(NodeId node) {
  asked_at_[node] = client::steady_now();
  protocol::GetReading question;
  for (const auto& [id, page] : next_pages_[node]) {
    const client::ShardState& shard = survey_.shards[id];
    const client::CopyState* source = shard.leader();
    if (source == nullptr) {
      source = &*std::ranges::min_element(shard.copies, {}, [](const auto& copy) { return !copy.status; });
    }
    if (source->node == node) question.incidents.push_back({id, page});
  }
  return question;
}

bool Watch::on_reading(NodeId node, protocol::Reading reading) {
  trend_.add(node, reading, site_.now());
  bool more = false;
  for (protocol::IncidentNews& news : reading.incidents) {
    const auto cursor = next_pages_[node].find(news.next.shard);
    if (cursor == next_pages_[node].end()) throw DecodeError("it tells of a shard that it has no copy of");
    cursor->second = news.next.page;
    archive_.add(news.next.shard, std::move(news.excerpts));
    skipped_records_ = skipped_records_ || news.skipped;
    more = more || news.more;
  }
  answers_[node] = std::move(reading.status);
  heard_of_[node] = asked_at_[node];  // The answer may have lain in the socket while this host was frozen.
  last_seen_[node] = site_.now();
  absences_.erase(node);
  return more;
}

void Watch::on_failure(NodeId node, const std::string& cause) {
  answers_[node] = cause;
  const auto seen = last_seen_.find(node);
  absences_.try_emplace(node,
                        report::Span{seen == last_seen_.end() ? Time::min() : seen->second, site_.now()});
  heard_of_[node] = client::steady_now();
}

void Watch::on_round() {
  update_survey();
  const Time now = site_.now();
  for (const ShardSpec& shard : plan_.shards) {
    if (heard_of_.size() < survey_.nodes.size() || survey_.shards[shard.id].leader() != nullptr) continue;
    for (const auto& [budget, rate] : health::scheduled_per_second(legend_, shard))
      trend_.add_leaderless(shard.id, budget, rate, now);
  }
  trend_.end_round(now);
}

/// If this thread or its host has stood still, what it last heard says nothing of the present.
std::size_t Watch::nodes_lately_heard_of() const {
  const client::Instant oldest =
      std::max(poller_.awake_since(), client::steady_now() - poller_.round() - oldest_reading);
  return std::ranges::count_if(heard_of_, [oldest](const auto& node) { return node.second >= oldest; });
}

void Watch::update_survey() { client::take_answers(survey_, std::exchange(answers_, {})); }

void Watch::update_settings() {
  const ShardId decider = decider_among(plan_.shards);
  const client::CopyState* leader = survey_.shards[decider].leader();
  has_heard_decider_ |= leader != nullptr;
  if (leader == nullptr || leader->status->settings.decided <= settings_version_) return;
  client::Operator federation{{site_.address.text()}, site_.client_options()};
  // A copy that does not lead names the one that does.
  for (std::size_t left = plan_.shards[decider].copies.size(); left > 0; --left) {
    for (const auto& [shard, reply] : federation.ask_leaders(
             {{decider, protocol::GetSettings{.with_edition = true}}}, std::chrono::milliseconds{500})) {
      const auto* told = std::get_if<protocol::SettingsInForce>(&reply);
      if (told == nullptr || told->edition.version <= settings_version_) return;
      // An edition gives params as differences from the stored plan.
      for (ShardSpec& stored : site_.load_plan().shards) {
        for (std::size_t place = 0; place < stored.federates.size(); ++place)
          plan_.shards[stored.id].federates[place].params = std::move(stored.federates[place].params);
      }
      order::take_edition(plan_, told->edition);
      legend_ = make_legend(plan_);
      settings_version_ = told->edition.version;
      return;
    }
  }
}

bool Watch::knows_settings() const {
  return has_heard_decider_ && std::ranges::none_of(survey_.shards, [this](const client::ShardState& shard) {
           const client::CopyState* leader = shard.leader();
           return leader != nullptr && std::max(leader->status->settings.version,
                                                leader->status->settings.decided) > settings_version_;
         });
}

/// In a storm it takes long, and is then done seldom enough to use a twentieth of a core.
void Watch::regroup() {
  const client::Instant start = client::steady_now();
  if (start < regroup_at_) return;
  archive_.regroup(absences_);
  regroup_at_ = start + 20 * (client::steady_now() - start);
}

/// Where the page can go on if this node fails. The nodes that follow it come first, so that viewers spread
/// out.
Json Watch::elsewhere() const {
  const std::string token = trust::read_token(trust::token_file(site_.identity.parent_path()));
  const std::vector<NodeSpec>& nodes = plan_.cluster.nodes;
  Json links = Json::array();
  for (std::size_t step = 1; step < nodes.size() && links.size() < most_links; ++step) {
    const std::size_t node = (site_.node + step) % nodes.size();
    if (nodes[node].web_port == 0 || survey_.nodes[node].failure) continue;
    const Door door = Door::of(nodes[node], survey_.nodes[node].process);
    links.push_back({{"node", node}, {"address", door.address}, {"pass", door.pass(token)}});
  }
  return links;
}

Json Watch::live() {
  if (const std::size_t asked = nodes_lately_heard_of(); asked < survey_.nodes.size())
    return {{"ready", false}, {"nodes_asked", asked}};
  update_survey();
  update_settings();
  regroup();
  has_fleet_ |= has_fleet(survey_);
  const health::Verdict verdict = health::judge(survey_, [this](ShardId shard, std::uint32_t federate) {
    return plan_.shards.at(shard).federates.at(federate).name;
  });
  const Trend::Round recent = trend_.recent(recent_span);
  return {{"ready", true},
          {"now_s", in_seconds(site_.now())},
          {"round_s", in_seconds(poller_.round())},
          {"recent_s", std::lround(in_seconds(std::min(recent_span, recent.until - recent.from)))},
          {"measured", !trend_.rounds().empty()},
          {"healthy", verdict.healthy()},
          {"troubles", health::troubles_json(verdict, survey_)},
          {"budgets", budgets_json(trend_, verdict)},
          {"classes", classes_json(trend_)},
          {"overdue", verdict.overdue},
          {"suspects", suspects_json(verdict)},
          {"informed", informed_json(verdict)},
          {"has_fleet", has_fleet_},
          {"knows_settings", knows_settings()},
          {"nodes", nodes_json(survey_, trend_, verdict)},
          {"moves", moves_json(survey_)},
          {"elsewhere", elsewhere()},
          {"incidents", archive_.incidents()},
          {"takeovers", archive_.takeovers()},
          {"incident_count", archive_.incident_count()},
          {"has_older", skipped_records_ || archive_.has_dropped()}};
}

Response Watch::answer(const Request& request) {
  if (request.path == "/api/live") {
    Json json = live();
    json["process"] = std::to_string(site_.process);
    json["nodes_version"] = nodes_->list().version;
    json["settings_version"] = settings_version_;
    return reply(json);
  }
  if (request.path == "/api/outline") {
    Json json = outline(plan_, graph_, legend_);
    json.update({{"served_by", site_.node}, {"origin_s", in_seconds(site_.topology.origin)}});
    return reply(json);
  }

  const std::string key = request.parameter("key");
  if (request.path == "/api/incident") {
    if (auto json = archive_.details(key, {request.parameter("kind"), request.parameter("receiver")}))
      return reply(*json);
  } else if (request.path == "/api/trace") {
    if (auto text = archive_.trace(key)) return {.body = std::move(*text), .type = json_type};
  } else {
    return nothing_here();
  }
  return {Status::not_found, "This node no longer holds that incident.\n"};
}

}  // namespace tw::web
