#include "simulation/incident_check.hpp"

#include "audit/kept_incidents.hpp"

namespace tw::simulation {
namespace {

using namespace std::chrono_literals;

/// One fingerprint for each record, over all that a listing shows of it.
class Records {
 public:
  void feed(const storage::Entry& entry) {
    index_ = entry.index;
    history::scan_batch(*entry.payload, *this);
  }

  void operator()(const history::ClockReading& reading) { clock_ = reading.now; }
  void operator()(const history::Bearing& bearing) { bearing_ = bearing; }
  void operator()(const history::Passage& passage) { passage_ = passage; }
  void operator()(const history::Timeout& timeout) { add(timeout, bearing_); }
  void operator()(const history::Tardy& tardy) { add(tardy, bearing_, passage_); }
  void operator()(const history::Stall& stall) { add(stall); }
  void operator()(const history::Resume& resume) { add(resume); }

  std::vector<std::pair<Index, std::uint64_t>> all;

 private:
  template <class... Parts>
  void add(const Parts&... parts) {
    bytes_.clear();
    encode(bytes_, clock_);
    (encode(bytes_, parts), ...);
    all.emplace_back(index_, fingerprint(bytes_));
  }

  Index index_ = 0;
  Time clock_{};
  history::Bearing bearing_;
  history::Passage passage_;
  Bytes bytes_;
};

Records records_on(World& world, ShardId shard, WorkerAddress copy, Index through) {
  Records found;
  for (const storage::Entry& entry : world.cluster.kept_incidents(shard, std::span{&copy, 1})) {
    if (entry.index <= through && !entry.thin) found.feed(entry);
  }
  return found;
}

/// Whether the copy lacks only its oldest records, and has counted them, as it must before it drops them.
/// Both lists are sorted.
bool has_counted(World& world, ShardId shard, WorkerAddress copy, const History& history,
                 const Records& expected, const Records& found) {
  audit::KeptIncidents kept;
  kept.add(storage::LogReader{world.cluster.host(copy.node).volumes().at(shard).incidents});
  const history::Evicted& counted = kept.evicted();
  std::map<Index, std::uint64_t> lacking;
  std::ranges::set_difference(expected.all, found.all, std::inserter(lacking, lacking.end()));
  if (lacking.empty() || (!found.all.empty() && lacking.rbegin()->first >= found.all.front().first))
    return false;
  history::Evicted owed;
  for (const Written& written : history.entries) {
    if (lacking.contains(written.entry.index)) owed.add({written.entry.index, {}, *written.entry.payload});
  }
  return counted.from <= owed.from && owed.until <= counted.until &&
         std::ranges::all_of(owed.counts, [&](const history::InputCount& one) {
           return std::ranges::any_of(counted.counts, [&](const history::InputCount& other) {
             return other.federate == one.federate && other.input == one.input &&
                    other.timeouts >= one.timeouts && other.tardy >= one.tardy;
           });
         });
}

}  // namespace

void check_incidents(World& world, const Faults& faults, const ShardSpec& shard, const History& history) {
  Records expected;
  for (const Written& written : history.entries) expected.feed(written.entry);
  // A full disk keeps nothing, and a new one needs a moment to borrow from the others.
  const auto full =
      std::ranges::count_if(shard.copies, [&](auto one) { return faults.was_full(one.node, shard.id); });
  const bool may_lack =
      full + faults.disks().copies_lost(shard.id) >= std::min<std::size_t>(shard.copies.size(), 2);
  for (const WorkerAddress copy : shard.copies) {
    if (faults.disks().was_damaged(copy.node, shard.id)) continue;
    Records found = records_on(world, shard.id, copy, history.entries.size());
    for (int seconds = 0; found.all != expected.all && seconds < 8; ++seconds) {
      world.cluster.run_for(1s);
      found = records_on(world, shard.id, copy, history.entries.size());
    }
    world.count("checked: records kept for incidents", found.all.size());
    if (found.all == expected.all) continue;
    std::ranges::sort(found.all);
    Records sorted = expected;
    std::ranges::sort(sorted.all);
    if (!std::ranges::includes(sorted.all, found.all)) {
      world.outcome.fail("incidents", "node {} has a record that shard {} never committed", copy.node,
                         shard.id);
    } else if (may_lack) {
      world.count("reached: incidents lost to full disks, or to two lost in quick succession");
    } else if (faults.was_full(copy.node, shard.id) &&
               has_counted(world, shard.id, copy, history, sorted, found)) {
      world.count("reached: the oldest incidents are only counted, on a disk that was full");
    } else {
      world.outcome.fail("incidents", "node {} lacks records of entry {} of shard {}", copy.node,
                         std::ranges::mismatch(sorted.all, found.all).in1->first, shard.id);
    }
  }
}

}  // namespace tw::simulation
