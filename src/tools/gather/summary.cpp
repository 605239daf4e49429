#include "gather/summary.hpp"

#include "audit/copies_at_hand.hpp"
#include "audit/stored_history.hpp"
#include "audit/verifier.hpp"
#include "folder/packed_file.hpp"
#include "gather/stow.hpp"
#include "report/blindness.hpp"

namespace tw::gather {
namespace {

constexpr std::uint64_t summary_seed = 1;  // Tells it from a node's part of a plan.

struct CopyReader {
  report::TallyReader tally;
  DigestReader digests;
  Term last_term = 0;
  Index last = 0;
};

/// By shard. It takes a pass of its own, since a message may be logged long before the stop that it is past.
std::vector<Tag> last_stops(const std::filesystem::path& node_folder) {
  audit::StoredHistory history{{node_folder}, false};
  std::vector<Tag> stops(history.plan().shards.size(), Tag::never());
  history.finish([&](ShardId shard, const storage::Entry& entry) {
    history::scan_batch(*entry.payload, [&](const history::StopAt& stop) { stops[shard] = stop.tag; });
  });
  return stops;
}

}  // namespace

Summary sum_up(const std::filesystem::path& node_folder) {
  const folder::DataFolder folder{node_folder};  // Its lock shows that the node is not running.
  Summary summary{.identity = folder.identity(),
                  .node = folder.node(),
                  .releases = ReleaseColumns::read(releases_in(node_folder)),
                  .readings = read_usage(node_folder)};

  const std::vector<Tag> stops = last_stops(node_folder);
  audit::StoredHistory history{{node_folder}, false};
  const Plan& plan = history.plan();
  const audit::Graph graph{plan};
  const report::Paths paths{plan, graph};
  audit::Verifier verifier{plan};
  std::map<ShardId, CopyReader> readers;
  const bool changed = folder.identity().generation > 0;
  for (const ShardId id : folder.shard_ids())
    readers.emplace(
        id, CopyReader{{graph, plan.shards[id], &paths}, DigestReader{plan.shards[id], changed, stops[id]}});
  summary.damage = history.finish([&](ShardId shard, const storage::Entry& entry) {
    verifier.feed(shard, entry);
    CopyReader& reader = readers.at(shard);
    reader.tally.feed(entry);
    reader.digests.feed(entry);
    reader.last_term = entry.term;
    reader.last = entry.index;
  });

  std::vector<report::Tally> tallies(plan.shards.size());
  for (auto& [id, reader] : readers) tallies[id] = reader.tally.take();
  report::forget_needless_tags(plan, graph, paths, tallies);

  const Reading last = summary.readings.empty() ? Reading{} : summary.readings.back();
  for (auto& [id, reader] : readers) {
    const bool stop_completed = last.stop_completed && !tallies[id].went_on_after(last.stopped);
    audit::Findings findings = verifier.finish_alone(id, stop_completed);
    summary.copies.push_back({id, reader.last_term, reader.last, std::move(tallies[id]), findings.shards[id],
                              std::move(findings.violations), findings.pending, reader.digests.take(),
                              audit::lacks_log(folder.log_path(id))});
  }
  summary.nodes = folder.load_nodes().list;
  return summary;
}

void save(const Summary& summary, const std::filesystem::path& file) {
  Bytes bytes;
  stow(bytes, summary);
  folder::write_file(file, folder::pack_bytes(bytes, summary_seed));
}

Summary load_summary(const std::filesystem::path& file) {
  const folder::Unpacked unpacked = folder::unpack_bytes(folder::read_file(file), summary_seed, file);
  ByteView rest = unpacked.body;
  Summary summary;
  try {
    if (unpacked.format < format_version) throw DecodeError("its format is older");
    unstow(rest, summary, unpacked.format);
    if (!rest.empty()) throw DecodeError("bytes are left over");
  } catch (const DecodeError& error) {
    throw Error(
        "{} was written by a different build of Tagwarden ({}): run this version's `tagwarden sum-up` on its "
        "node's folder",
        file.string(), error.what());
  }
  return summary;
}

}  // namespace tw::gather
