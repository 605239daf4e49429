#pragma once

#include "base/scratch_directory.hpp"
#include "cases/federations.hpp"
#include "client/stop_tally.hpp"
#include "module/load.hpp"
#include "sim/cluster.hpp"

namespace tw::cases {

/// The most that a commit and a crossing take on the simulator's default disks and network.
inline constexpr Duration hop = 1500us;

inline void expect_lags(const Sightings& sightings, Duration least, Duration most) {
  EXPECT_FALSE(sightings.empty());
  for (const Sighting& seen : sightings) {
    ASSERT_TRUE(least <= seen.lag && seen.lag <= most)
        << to_text(seen.tag) << " took " << to_text(seen.lag) << ", outside " << to_text(least) << " to "
        << to_text(most);
  }
}

/// A case on the simulated cluster. The parameter is the number of copies.
class Simulation : public testing::TestWithParam<std::uint32_t> {
 protected:
  /// Replaces any earlier cluster. No node runs yet.
  sim::Cluster& create(std::string_view federation, std::uint32_t nodes = 3) {
    cluster_.reset();
    folder_.emplace();
    return cluster_.emplace(probes_write_to(folder_->path()) + std::string{federation}, catalog_, nodes,
                            GetParam());
  }

  sim::Cluster& launch(std::string_view federation) {
    create(federation).start_all();
    return *cluster_;
  }

  /// Runs through `end`, stops there, and checks the whole history.
  void finish(Time end) {
    EXPECT_TRUE(cluster_->stop_at({end}));
    for (const sim::Happenings::Entry& halt : cluster_->happenings.halts) ADD_FAILURE() << halt.text;
    for (const audit::Violation& violation : cluster_->verify(true).violations.first) {
      ADD_FAILURE() << violation.text;
    }
  }

  [[nodiscard]] Sightings seen(const std::string& probe = "probe") const {
    return read_sightings(folder_->path() / probe);
  }

  template <class Record>
  std::vector<Record> records_of(std::string_view federate) {
    const Placement place = cluster_->find(federate);
    std::vector<Record> records = cluster_->records<Record>(place.shard);
    std::erase_if(records, [&](const Record& record) { return record.federate != place.federate; });
    return records;
  }

  /// The intended tags of the federate's tardy messages.
  Lines tardy_at(std::string_view federate) {
    Lines tags;
    for (const auto& tardy : records_of<history::Tardy>(federate)) tags.push_back(to_text(tardy.intended));
    return tags;
  }

  protocol::ShardStatus status_of(std::string_view federate) {
    const auto reply = cluster_->ask(cluster_->find(federate).shard, protocol::GetStatus{});
    return std::get<protocol::ShardStatus>(reply.value());
  }

  /// What an operator is told that the federate waits for.
  Lines waits_of(std::string_view federate) {
    Lines waits;
    for (const protocol::Wait& wait : status_of(federate).waits) {
      if (wait.federate == federate) waits.push_back(client::describe(wait));
    }
    return waits;
  }

  abi::Catalog catalog_ = module::load(CASES_MODULE);
  std::optional<ScratchDirectory> folder_;
  std::optional<sim::Cluster> cluster_;
};

inline std::string name_by_copies(const testing::TestParamInfo<std::uint32_t>& info) {
  return fmt::format("{}_copies", info.param);
}

}  // namespace tw::cases
