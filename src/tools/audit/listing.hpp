#pragma once

#include <functional>
#include <map>
#include <nlohmann/json.hpp>
#include <set>
#include <string>
#include <vector>

#include "audit/graph.hpp"
#include "audit/wiring.hpp"
#include "base/text.hpp"
#include "base/wall_time.hpp"
#include "history/batch.hpp"
#include "storage/log.hpp"

namespace tw::audit {

/// Every kind of record that can be listed.
const std::set<std::string>& record_kinds();

/// Turns one shard's records into JSON, with names in place of ids.
class Listing {
 public:
  using Json = nlohmann::ordered_json;

  struct Filter {
    std::set<std::string, std::less<>> kinds;
    std::vector<bool> federates;       // By FederateId.
    std::optional<WallTime> origin{};  // With it, lines have their time of day and their seat's holder.
    WallSpan span{};
    std::string holder{};  // Of seats' records, only this holder's pass.
  };

  /// `graph`, `shard` and `filter` outlive the listing.
  Listing(const Graph& graph, const ShardSpec& shard, const Filter& filter,
          std::function<void(const Json&)> print);

  /// Without this, no decisions are listed. It gives null for a step that is to have no such line.
  void take_decisions_from(std::function<Json(const history::Step&)> decide) { decide_ = std::move(decide); }

  /// Throws DecodeError.
  void feed(const storage::Entry& entry);

 private:
  void on(const history::ClockReading& reading) { clock_ = reading.now; }
  void on(const history::Bearing& bearing);
  void on(const history::Passage& passage) { passage_ = passage; }
  void on(const history::Stall& stall);
  void on(const history::Lease& lease);
  void on(const history::Step& step);
  void on(const history::Emit& emit);
  void on(const history::Effect& effect);
  void on(const history::Timeout& timeout);
  void on(const history::Tardy& tardy);
  void on(const history::Overrun& overrun);
  void on(const history::Holding& holding);
  void on(const history::MaxwaitChange& change);
  void on(const history::EndOfStream& end);
  void on(const history::Tenure& tenure);
  void on(const history::Dropped& dropped);
  void on(const history::Absence& absence);
  void on(const history::Skip& skip);
  void on(const history::Quarantine& quarantine);
  void on(const history::Release& release);
  void on(const history::Rebind& rebind);
  void on(const history::Switch& note);
  void on(const history::old::NewCode& note);
  void on(const history::NewSettings& settings);
  void on(const history::Snapshot& snapshot);
  void on(const history::Resume& resume);
  void on(const history::StopAt& stop);
  void on(const history::Gap& gap);
  void on(const history::Move& move);
  void on(const history::Level& raised);
  void on(const history::Claim& claim) { learn(claim.types); }
  void on(const history::Checkpoint& checkpoint) { learn(checkpoint.claims); }

  void learn(std::span<const TypeFacts> claims);
  /// The longest version of the port's messages that the log has told of.
  const Schema& schema_of(std::uint32_t federate, const abi::PortInfo& port);

  void note_holder(const history::Tenure& tenure);
  [[nodiscard]] bool wanted(std::string_view kind, std::uint32_t federate = none) const;
  void list(std::string_view kind, std::uint32_t federate, const Json& details);
  [[nodiscard]] Json connection(std::uint32_t federate, std::uint32_t input) const;
  [[nodiscard]] Json binding_json(std::uint32_t federate, const history::Binding& binding) const;

  /// Lists a record with its place on the cluster's timeline.
  void list_late(std::string_view kind, std::uint32_t federate, Json details);

  const Graph& graph_;
  Wiring wiring_;
  const Filter& filter_;
  std::function<void(const Json&)> print_;
  std::vector<std::string> channel_names_;     // Filled in as they are needed.
  std::map<std::uint32_t, Maxwait> maxwaits_;  // Where they are not the plan's.
  std::function<Json(const history::Step&)> decide_;
  std::vector<std::string> holders_;   // The latest of each federate in a seat.
  std::set<std::uint32_t> concerned_;  // With a holder in the filter: the federates that are its own now.
  std::map<std::uint32_t, std::uint64_t> missed_;  // The count that was last listed for each spare.
  std::vector<TypeFacts> fields_;
  std::map<const abi::PortInfo*, Schema> schemas_;
  history::Reader reader_{{}};  // Of the entry that is being fed.
  Index entry_ = 0;
  Time clock_{};
  history::Bearing bearing_;
  history::Passage passage_;
};

using tw::to_text;
std::string_view to_text(history::OverrunCause cause);

}  // namespace tw::audit
