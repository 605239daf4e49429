#include "node/ended_generations.hpp"

#include <set>

#include "folder/files.hpp"
#include "history/batch.hpp"
#include "storage/followed_folders.hpp"

namespace tw::node {
namespace {

/// Other callers wait meanwhile.
constexpr std::size_t scanned_bytes_per_answer = std::size_t{4} << 20U;
constexpr std::size_t missed_bytes_per_answer = std::size_t{256} << 10U;

protocol::Messages collect_missed(storage::LogReader& log, const protocol::GetMissed& asked) {
  const std::set<std::uint32_t> channels{asked.channels.begin(), asked.channels.end()};
  protocol::Messages found{.after = asked.cursor};
  if (asked.cursor.index > log.last()) return found;
  log.seek(std::max(asked.cursor.index, log.first()));
  for (std::size_t scanned = 0, bytes = 0; found.after.index <= log.last() &&
                                           scanned < scanned_bytes_per_answer &&
                                           bytes < missed_bytes_per_answer;) {
    const std::optional<storage::Entry> entry = log.next();
    if (!entry || entry->index != found.after.index || entry->thin)
      throw Error("what it missed is older than the replay window; a durable subscriber would have kept it");
    history::Cursor after{entry->index};
    history::scan_batch(*entry->payload, [&](const history::Emit& emit) {
      if (!channels.contains(emit.channel) || ++after.taken <= found.after.taken) return;
      found.messages.push_back({emit.channel, emit.tag, copy_of(emit.payload), after});
      bytes += sizeof(protocol::Message) + emit.payload.size();
    });
    scanned += entry->payload->size();
    found.after = {entry->index + 1};
  }
  return found;
}

}  // namespace

std::optional<protocol::Answer> EndedGenerations::answer(const protocol::Question& question,
                                                         const trust::Peer* peer) {
  if (const auto* asked = std::get_if<protocol::GetGenerationEnd>(&question)) {
    const protocol::GenerationEnd& end = open(asked->generation).end;
    protocol::GenerationEnded told{.stop = end.stop, .next_starts = end.next_starts};
    for (const protocol::GenerationEnd::Log& log : end.logs) told.logs.push_back({log.term, log.last});
    for (const protocol::GenerationEnd::Session& session :
         std::ranges::equal_range(end.sessions, asked->session, {}, &protocol::GenerationEnd::Session::name))
      told.sessions.push_back({session.shard, session.saved, session.holder});
    return told;
  }
  if (const auto* asked = std::get_if<protocol::FindEndedPorts>(&question)) {
    auto& directory = names_of(open(asked->generation)).directory;
    if (asked->subscriber.empty()) return directory.answer(asked->ports);
    const protocol::Answer read = directory.answer(protocol::FindSubscriber{asked->subscriber});
    return std::holds_alternative<protocol::Ports>(read) ? read : protocol::Ports{};
  }
  if (const auto* asked = std::get_if<protocol::GetMissed>(&question))
    return read(open(asked->generation), *asked, peer);
  return std::nullopt;
}

EndedGenerations::Generation& EndedGenerations::open(std::uint32_t number) {
  if (last_asked_ && last_asked_->folder.identity().generation == number) return *last_asked_;
  const std::filesystem::path path =
      folder::earlier_generation(storage::present_path(folder_.path()), number);
  if (!folder::is_data_folder(path)) throw Error("no node keeps generation {}", number);
  const std::filesystem::path end = path / folder::end_file;
  return last_asked_.emplace(Generation{
      folder::FolderView{path}, std::filesystem::exists(end) ? folder::load<protocol::GenerationEnd>(end, 0)
                                                             : protocol::GenerationEnd{}});
}

EndedGenerations::Names& EndedGenerations::names_of(Generation& generation) {
  if (!generation.names) generation.names = std::make_unique<Names>(generation.folder.load_plan());
  return *generation.names;
}

protocol::Messages EndedGenerations::read(Generation& generation, const protocol::GetMissed& asked,
                                          const trust::Peer* peer) {
  SharedPermit permit = simple_permit(peer);
  if (!permit) permit = names_of(generation).permits.find(*peer)(asked.shard);
  if (!std::ranges::all_of(asked.channels, [&](std::uint32_t each) { return permit->channels.has(each); }) ||
      !permit->channels.any())
    throw Error("{} may not subscribe to those outputs", permit->holder);
  storage::LogReader log = generation.folder.read_log(asked.shard);
  const std::vector<protocol::GenerationEnd::Log>& ends = generation.end.logs;
  if (asked.shard >= ends.size() || log.last() != ends[asked.shard].last ||
      log.last_term() != ends[asked.shard].term)
    throw Error("{} did not have all of shard {}", generation.folder.node_name(), asked.shard);
  protocol::Messages found = collect_missed(log, asked);
  if (found.after.index > log.last()) found.at_stop = generation.end.stop;
  return found;
}

}  // namespace tw::node
