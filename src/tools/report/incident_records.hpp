#pragma once

#include <unordered_map>

#include "audit/listing.hpp"
#include "report/incidents.hpp"

namespace tw::report {

/// The tag that a listed timeout or tardy message was for.
Time tag_of(const nlohmann::ordered_json& record);

/// Picks one incident's timeouts and tardy messages out of a history, as `history` lists them.
class IncidentRecords {
 public:
  using Json = nlohmann::ordered_json;

  /// Lets every timeout and tardy message pass.
  static audit::Listing::Filter everything(const audit::Graph& graph);

  /// All three outlive this.
  IncidentRecords(const audit::Graph& graph, const Incident& incident, const audit::Listing::Filter& filter);

  /// The shards that have any of its records.
  [[nodiscard]] const std::set<ShardId>& receivers() const { return receivers_; }
  /// To be fed that shard's entries. Listings of different shards may run at once.
  [[nodiscard]] audit::Listing listing(const ShardSpec& shard, std::function<void(const Json&)> take) const;
  /// The federate that a record names under `key`.
  [[nodiscard]] FederateId named(const Json& record, const char* key) const;

 private:
  const audit::Graph& graph_;
  const Incident& incident_;
  const audit::Listing::Filter& filter_;
  std::unordered_map<std::string_view, FederateId> ids_;
  std::set<ShardId> receivers_;
};

}  // namespace tw::report
