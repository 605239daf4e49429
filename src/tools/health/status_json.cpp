#include "health/status_json.hpp"

#include <fmt/core.h>

#include "base/json.hpp"
#include "health/modules.hpp"
#include "history/tenure_text.hpp"

namespace tw::health {
namespace {

using client::CopyState;
using client::ShardState;
using client::Survey;
using Json = nlohmann::ordered_json;

class StatusJson {
 public:
  StatusJson(const Survey& survey, const Verdict& verdict, const FederateName& federate_name)
      : survey_(survey),
        verdict_(verdict),
        federate_name_(federate_name),
        risks_(restart_risks(survey)),
        clocks_(clocks(survey)) {}

  Json json() {
    Json report{{"federation", survey_.name},
                {"id", fmt::format("{:016x}", survey_.federation)},
                {"healthy", verdict_.healthy()},
                {"copies_current", survey_.copies_current()},
                {"settings_version", survey_.settings().first},
                {"level", survey_.level() ? Json(*survey_.level()) : Json()},
                {"troubles", troubles_json(verdict_, survey_)},
                {"budgets", Json::array()},
                {"classes", Json::array()},
                {"nodes", Json::array()},
                {"shards", Json::array()}};
    for (const protocol::BudgetStanding& budget : verdict_.budgets) {
      report["budgets"].push_back({{"name", budget.name},
                                   {"within_ns", budget.within.count()},
                                   {"owed", budget.owed},
                                   {"on_time", budget.on_time},
                                   {"overdue", budget.overdue}});
    }
    for (const protocol::InformedStanding& each : verdict_.informed) {
      report["classes"].push_back(
          {{"name", each.federate_class}, {"decisions", each.decisions}, {"informed", each.informed}});
    }
    add_modules(report);
    for (NodeId node = 0; node < survey_.nodes.size(); ++node) {
      if (!survey_.nodes[node].is_gone) report["nodes"].push_back(node_json(node));
    }
    for (ShardId shard = 0; shard < survey_.shards.size(); ++shard)
      report["shards"].push_back(shard_json(shard));
    return report;
  }

 private:
  [[nodiscard]] const std::string& name_of(NodeId node) const { return survey_.nodes[node].entry.name; }

  [[nodiscard]] Json clock_json(const protocol::ClockStatus& clock) const {
    Json alarms = Json::array();
    for (const auto& [peer, offset] : clock.alarms) {
      alarms.push_back(
          {{"peer", name_of(peer)}, {"offset_ns", offset.value.count()}, {"bound_ns", offset.bound.count()}});
    }
    return {{"offset_ns", clock.bearing.offset.value.count()},
            {"bound_ns", clock.bearing.offset.bound.count()},
            {"host_ahead_ns", clock.host_ahead().count()},
            {"shift_ns", clock.bearing.shift.count()},
            {"far_off", clock.far_off},
            {"alarms", alarms}};
  }

  [[nodiscard]] Json node_json(NodeId node) const {
    const std::optional<std::string>& failure = survey_.nodes[node].failure;
    const Build& build = survey_.nodes[node].build;
    return {{"name", name_of(node)},
            {"address", survey_.nodes[node].address()},
            {"up", !failure},
            {"failure", failure ? Json(*failure) : Json()},
            {"drained", survey_.nodes[node].drained},
            {"retired", survey_.nodes[node].entry.retired},
            {"uptime_ns", failure ? Json() : Json(survey_.nodes[node].uptime.count())},
            {"version", failure ? Json() : Json(build.version)},
            {"levels", failure ? Json() : Json{build.levels.lowest, build.levels.highest}},
            {"safe_to_restart", !risks_[node]},
            {"restart_risk", risks_[node] ? Json(*risks_[node]) : Json()},
            {"clock", clocks_[node] ? clock_json(*clocks_[node]) : Json()}};
  }

  void add_modules(Json& report) const {
    report["modules"] = Json::array();
    for (const auto& [module, use] : modules_in_use(survey_)) {
      Json nodes = Json::array();
      for (const NodeId node : use.lacking_on) nodes.push_back(name_of(node));
      report["modules"].push_back(
          {{"name", code_name(module)}, {"federates", use.federates}, {"lacking_on", nodes}});
    }
    report["mended"] = mended_federates(survey_, federate_name_);
    report["devices_behind"] = Json::array();
    for (const auto& [node, type, runs, confirmed] : devices_behind(survey_, confirmed_modules(survey_))) {
      report["devices_behind"].push_back({{"node", name_of(node)},
                                          {"type", type},
                                          {"runs", code_name(runs)},
                                          {"confirmed", code_name(confirmed)}});
    }
  }

  /// The modules that the copy's node opens the shard's drivers and devices with.
  static Json devices_json(const protocol::CodeStatus& code) {
    std::set<std::string> names;
    for (const TypeCode& device : code.devices) names.insert(code_name(device.code));
    return names;
  }

  [[nodiscard]] Json copy_json(const CopyState& copy) const {
    if (!copy.status)
      return {{"node", name_of(copy.node)}, {"role", "unreachable"}, {"detail", copy.failure}};
    return {{"node", name_of(copy.node)},
            {"role", copy.status->role},
            {"detail", copy.status->detail},
            {"term", copy.status->term},
            {"committed", copy.status->committed},
            {"stored_bytes", copy.status->stored_bytes},
            {"quota_bytes", copy.status->quota_bytes},
            {"disk_full", copy.status->disk_full},
            {"code", devices_json(copy.status->code)}};
  }

  void add_progress(Json& report, const protocol::ShardStatus& status) const {
    constexpr std::array holds{"quota", "uncommitted", "handover", "catching_up"};
    report["behind"] = Json::array();
    for (const NodeId node : status.behind) report["behind"].push_back(name_of(node));
    report["lag_ns"] = status.lag.count();
    report["commit_p99_ns"] = status.commit_p99.count();
    report["hop_ns"] = status.hop.count();
    report["waiting"] = status.waiting;
    report["queued_bytes"] = status.queued_bytes;
    report["uncommitted_bytes"] = status.uncommitted_bytes;
    report["hold"] = status.hold == protocol::Hold::free
                         ? Json()
                         : Json(holds.at(static_cast<std::size_t>(status.hold) - 1));
    report["unheard_shards"] = status.unheard;
    report["timeouts"] = status.timeouts;
    report["tardy"] = status.tardy;
    report["overruns"] = status.overruns;
    report["backlogs"] = Json::array();
    for (const protocol::Backlog& backlog : status.backlogs) {
      Json reader = backlog.receiver != none ? Json{{"shard", backlog.receiver}, {"absent", backlog.absent}}
                                             : Json{{backlog.kind(), backlog.subscriber + backlog.sink}};
      reader["entries"] = backlog.entries;
      if (backlog.allowance != Allowance{}) reader["bytes"] = backlog.bytes;
      if (backlog.allowance.gaps) reader["dropped"] = backlog.dropped;
      report["backlogs"].push_back(std::move(reader));
    }
  }

  Json shard_json(ShardId id) {
    const ShardState& shard = survey_.shards[id];
    Json report{{"id", id},
                {"healthy", !troubled_.contains(id)},
                {"copies_current", shard.copies_current()},
                {"pinned", shard.pinned},
                {"realtime", shard.realtime},
                {"federates", shard.federates},
                {"leader", nullptr},
                {"copies", Json::array()},
                {"waits", Json::array()},
                {"quarantined", Json::array()}};
    for (const CopyState& copy : shard.copies) report["copies"].push_back(copy_json(copy));
    report["planned"] = Json::array();
    for (const NodeId node : shard.planned) report["planned"].push_back(name_of(node));
    if (shard.leader() == nullptr) return report;

    const protocol::ShardStatus& status = *shard.leader()->status;
    report["leader"] = name_of(shard.leader()->node);
    report["current_copies"] = status.current_copies;
    report["vacant"] = status.vacant < survey_.nodes.size() ? Json(name_of(status.vacant)) : Json();
    report["heir"] = status.heir < survey_.nodes.size() ? Json(name_of(status.heir)) : Json();
    report["takeover"] = {{"at_ns", status.leads_since.count()}, {"cause", explain(status.cause)}};
    report["code"] = Json::array();
    for (const auto& [module, federates] : status.code.in_force) report["code"].push_back(code_name(module));
    report["now_ns"] = status.now.count();
    report["stop"] = status.stop ? tag_json(*status.stop) : Json();
    add_progress(report, status);
    for (const protocol::Wait& wait : status.waits) {
      report["waits"].push_back({{"federate", wait.federate},
                                 {"tag", tag_json(wait.tag)},
                                 {"source", wait.source},
                                 {"ever_heard", wait.ever_heard}});
    }
    report["pools"] = Json::array();
    for (const protocol::PoolStanding& pool : status.pools) {
      Json held = Json::array();
      for (const auto& [seat, holder, since] : pool.held)
        held.push_back({{"seat", seat}, {"holder", holder}, {"since", tag_json(since)}});
      report["pools"].push_back(
          {{"name", pool.name}, {"seats", pool.seats}, {"free", pool.free}, {"held", held}});
    }
    report["ports_signed_off"] = status.ports_signed_off;
    report["signed_off"] = Json::array();
    for (const auto& [name, tenure] : status.signed_off)
      report["signed_off"].emplace_back(Json{{"port", name}}).update(history::to_json(tenure));
    for (const history::Quarantine& quarantine : status.quarantined) {
      report["quarantined"].push_back({{"federate", federate_name_(id, quarantine.federate)},
                                       {"tag", tag_json(quarantine.tag)},
                                       {"reason", quarantine.reason}});
    }
    return report;
  }

  const Survey& survey_;
  const Verdict& verdict_;
  const FederateName& federate_name_;
  std::set<ShardId> troubled_ = verdict_.troubled_shards();
  std::vector<std::optional<std::string>> risks_;
  std::vector<std::optional<protocol::ClockStatus>> clocks_;
};

}  // namespace

Json status_json(const Survey& survey, const Verdict& verdict, const FederateName& federate_name) {
  return StatusJson{survey, verdict, federate_name}.json();
}

}  // namespace tw::health
