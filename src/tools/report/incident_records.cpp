#include "report/incident_records.hpp"

namespace tw::report {

Time tag_of(const nlohmann::ordered_json& record) {
  return Time{record.at(record.contains("tag") ? "tag" : "intended").at("time_ns").get<Time::rep>()};
}

audit::Listing::Filter IncidentRecords::everything(const audit::Graph& graph) {
  return {{"timeout", "tardy"}, std::vector<bool>(graph.size(), true)};
}

IncidentRecords::IncidentRecords(const audit::Graph& graph, const Incident& incident,
                                 const audit::Listing::Filter& filter)
    : graph_(graph), incident_(incident), filter_(filter) {
  for (FederateId id = 0; id < graph.size(); ++id) ids_[graph.federate(id).name] = id;
  for (const Cell& cell : incident.cells) receivers_.insert(cell.receiver);
}

FederateId IncidentRecords::named(const Json& record, const char* key) const {
  return ids_.at(record.at(key).get_ref<const std::string&>());
}

audit::Listing IncidentRecords::listing(const ShardSpec& shard, std::function<void(const Json&)> take) const {
  return {graph_, shard, filter_, [this, id = shard.id, take = std::move(take)](const Json& record) {
            const Feed feed = feed_of(graph_, named(record, "sender"));
            if (incident_.cells.contains({id, feed, slice_of(tag_of(record))})) take(record);
          }};
}

}  // namespace tw::report
