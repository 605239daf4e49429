#include "report/bystanders.hpp"

#include <algorithm>
#include <set>
#include <string_view>

#include "model/member_name.hpp"

namespace tw::report {
namespace {

constexpr Duration aftermath = std::chrono::seconds{2};

}  // namespace

Bystanders::Bystanders(const audit::Graph& graph, const std::vector<Tally>& tallies,
                       const std::vector<NodeFault>& faults)
    : graph_(graph), tallies_(tallies), faults_(faults), shared_(graph.size()) {
  std::map<std::string_view, std::uint32_t> sizes;
  std::vector<FederateId> last_fed(graph.size(), none);
  for (FederateId id = 0; id < graph.size(); ++id) {
    ++sizes[bank_of(graph.federate(id).name)];
    for (const audit::Source& source : graph.sources(id)) {
      const FederateId other = std::exchange(last_fed[source.sender], id);
      if (other != none && other != id) shared_[source.sender] = true;
    }
  }
  for (FederateId id = 0; id < graph.size(); ++id)
    bank_sizes_.push_back(sizes[bank_of(graph.federate(id).name)]);
}

std::vector<FederateId> Bystanders::machine(FederateId federate) const {
  std::vector<FederateId> members{federate};
  std::set<FederateId> seen{federate};
  for (std::size_t next = 0; next < members.size(); ++next) {
    for (const audit::Source& source : graph_.sources(members[next])) {
      const FederateId sender = source.sender;
      const bool alike = bank_sizes_[sender] == bank_sizes_[federate] &&
                         key_of(graph_.federate(sender).name) == key_of(graph_.federate(federate).name);
      if ((alike || !shared_[sender]) && seen.insert(sender).second) members.push_back(sender);
    }
  }
  return members;
}

Spans Bystanders::spans(FederateId federate) const {
  if (faults_.empty()) return {};
  const std::vector<FederateId> members = machine(federate);
  Spans spared;
  Spans struck;
  for (const NodeFault& fault : faults_) {
    const bool hit = std::ranges::any_of(members, [&](FederateId member) {
      const ShardSpec& shard = graph_.shard(member);
      return leader_at(shard, tallies_[shard.id], fault.from) == fault.node;
    });
    (hit ? struck : spared) +=
        Spans::interval_type{fault.from.count(), later_by(fault.until, aftermath).count()};
  }
  return spared - struck;
}

}  // namespace tw::report
