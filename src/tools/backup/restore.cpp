#include "backup/restore.hpp"

#include <set>

#include "base/overloaded.hpp"
#include "base/scratch_directory.hpp"
#include "change/stored_code.hpp"
#include "folder/modules.hpp"
#include "history/batch.hpp"
#include "model/session_homes.hpp"
#include "storage/file_shelf.hpp"
#include "storage/waiter.hpp"

namespace tw::backup {
namespace {

namespace fs = std::filesystem;

/// Passes on the first line, and then one a second.
change::Progress now_and_then(const change::Progress& progress) {
  return [progress, due = std::chrono::steady_clock::time_point{}](const std::string& line) mutable {
    if (std::chrono::steady_clock::now() < due) return;
    due = std::chrono::steady_clock::now() + std::chrono::seconds{1};
    progress(line);
  };
}

/// Makes a log of the shard's entries. Returns the sessions that began there while the shards were
/// being cut.
std::set<std::string> unpack_log(Reader& file, ShardId shard, const fs::path& directory) {
  const protocol::ShardCut& cut = file.head().cuts.at(shard);
  std::map<std::string, std::uint64_t> births;
  std::set<std::string> begun;
  storage::Waiter waiter;
  const auto log = storage::open_log(directory, {.wake = waiter.wake()});
  if (cut.first > 1) log->restart_after(cut.first - 1, 1);
  const auto note_birth = [&](const history::Session& session) {
    if (std::exchange(births[session.name], session.birth) != session.birth &&
        log->last() >= cut.prepared_after)
      begun.insert(session.name);
  };
  for (Bytes entry; log->last() < cut.last; waiter.until_synced(*log)) {
    const Record record = file.next();
    const auto* piece = std::get_if<ShardPiece>(&record);
    if (piece == nullptr || piece->shard != shard) throw Error("the backup lacks entries of shard {}", shard);
    for (const protocol::EntryPart& part : piece->parts) {
      append(entry, part.bytes);
      if (part.left > 0) continue;
      history::scan_batch(entry, Overloaded{note_birth, [&](const history::Checkpoint& tables) {
                                              for (const history::Session& session : tables.sessions)
                                                births[session.name] = session.birth;
                                            }});
      log->append({log->last() + 1, part.term, cut.first, part.thin,
                   std::make_shared<const Bytes>(std::exchange(entry, {}))});
    }
  }
  return begun;
}

}  // namespace

std::vector<change::SavedShard> read_shards(Reader& file, const Plan& plan, const change::OldCode& code,
                                            CodeStore* kept, const change::Progress& progress) {
  const change::Progress tell = now_and_then(progress);
  const Tag tag = file.head().tag();
  const std::unique_ptr<Shelf> shelf = storage::open_shelf(fs::temp_directory_path());
  const std::vector<ShardId> homes = session_homes(plan);
  std::vector<change::SavedShard> shards;
  for (const ShardSpec& spec : plan.shards) {
    tell(fmt::format("replaying shard {} of {}", spec.id + 1, plan.shards.size()));
    const ScratchDirectory scratch;
    const std::set<std::string> begun = unpack_log(file, spec.id, scratch.path());
    change::SavedShard& saved =
        shards.emplace_back(change::read_cut(spec, storage::LogReader{scratch.path()}, tag,
                                             file.head().cuts[spec.id].receipts, code, *shelf, kept));
    if (!saved.trouble.empty())
      throw Error("shard {} of the backup cannot be read: {}", spec.id, saved.trouble);
    // A client is no part of the cut, so the home may lack the birth of such a one. It must not pass for one
    // that was closed.
    for (history::Session& session : saved.tables.sessions) {
      if (begun.contains(session.name) && home_of_session(session.name, homes) != spec.id) session.birth = 0;
    }
  }
  return shards;
}

std::vector<CodeId> unpack_code(Reader& file, const fs::path& directory, const change::Progress& progress) {
  const change::Progress tell = now_and_then(progress);
  std::vector<CodeId> codes;
  for (Record record; !std::holds_alternative<End>(record = file.next());) {
    tell(fmt::format("checking the backup: {}%", file.percent_read()));
    if (const auto* code = std::get_if<Code>(&record))
      folder::store_module(directory, {codes.emplace_back(code->id), code->files});
  }
  return codes;
}

Restored restore(const fs::path& file, const fs::path& data, const fs::path& pack,
                 const change::Options& options) {
  const ScratchDirectory modules;
  Reader reader{file};
  const std::vector<CodeId> codes = unpack_code(reader, modules.path(), options.progress);
  reader.rewind();
  const Head& head = reader.head();
  const auto replay = [&](const Plan& before, const abi::Catalog& loaded) {
    change::StoredCode named{{{modules.path()}, options.progress}, loaded};
    return read_shards(reader, before, {}, &named, options.progress);
  };
  change::Export saved{.identity = head.identity,
                       .folder = {file.string()},
                       .plan = head.plan,
                       .nodes = head.nodes,
                       .first_modules = head.first_modules};
  for (const CodeId code : codes)
    saved.code.push_back({code, folder::read_module(modules.path(), code).value().files});
  return {head, change::restore({std::move(saved), replay}, data, pack, options)};
}

}  // namespace tw::backup
