#pragma once

#include "history/excerpt.hpp"
#include "model/legend.hpp"
#include "report/incident_records.hpp"

namespace tw::web {

using Json = nlohmann::ordered_json;

/// The newest timeout and tardy records of all shards, grouped as `tagwarden incidents` groups them.
class Archive {
 public:
  struct Search {
    std::string kind;      // Empty for both.
    std::string receiver;  // How its name begins, with or without its input: "guard[7].track".
  };

  /// All three outlive this.
  Archive(const Plan& plan, const audit::Graph& graph, const Legend& legend,
          std::size_t most_bytes = std::size_t{32} << 20U);

  /// In any order, and any number of times.
  void add(ShardId shard, std::vector<history::Excerpt> excerpts);
  /// Takes in what was added. Throws DecodeError.
  void regroup(const report::Absences& absences);

  /// The newest few hundred. Each has a `key` that goes on naming it as it grows.
  [[nodiscard]] const Json& incidents() const { return listed_; }
  /// The latest few, newest first.
  [[nodiscard]] const Json& takeovers() const { return takeovers_; }
  [[nodiscard]] std::size_t incident_count() const { return incidents_.size(); }
  [[nodiscard]] bool has_dropped() const { return dropped_; }

  /// These two give nothing if no incident has that key.
  [[nodiscard]] std::optional<Json> details(const std::string& key, const Search& search) const;
  [[nodiscard]] std::optional<std::string> trace(const std::string& key) const;

 private:
  using Excerpts = std::map<Index, history::Excerpt>;

  void drop_oldest();
  [[nodiscard]] Json summary(const report::Incident& incident) const;
  [[nodiscard]] const report::Incident* find(const std::string& key) const;
  /// Gives `take` the first `most` of each receiving shard's records whose input's name so begins.
  void visit(const report::Incident& incident, const report::IncidentRecords& records, std::string_view input,
             std::size_t most, const std::function<void(const Json&)>& take) const;

  const Plan& plan_;
  const audit::Graph& graph_;
  const Legend& legend_;
  std::size_t most_bytes_;
  std::size_t bytes_ = 0;
  bool dropped_ = false;
  std::vector<Excerpts> excerpts_;  // By shard.
  std::set<ShardId> changed_;
  std::vector<report::Tally> tallies_;
  report::Absences absences_;
  std::vector<report::Incident> incidents_;  // The newest first.
  Json listed_ = Json::array();
  Json takeovers_ = Json::array();
};

}  // namespace tw::web
