#include "apply/shipping.hpp"

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>

#include "folder/modules.hpp"
#include "folder/packed_file.hpp"
#include "module/load.hpp"

namespace tw::apply {
namespace {

constexpr std::size_t calls_at_once = 16;

bool keeps(client::NodeCall& node, CodeId module) {
  const protocol::Download size{std::string{folder::kept_code_prefix} + code_name(module),
                                std::numeric_limits<std::uint64_t>::max()};
  return node.ask<protocol::FilePiece>(size).file_size.has_value();
}

}  // namespace

Code code_of(const abi::Catalog& catalog) {
  folder::ModuleList list = folder::modules_of(catalog).list;
  return {std::move(list.first), std::move(list.digests)};
}

Nodes::Nodes(const client::Survey& survey, const std::filesystem::path& identity, Duration patience)
    : survey_(survey),
      credentials_(identity.empty() ? nullptr : std::make_shared<trust::Credentials>(identity)),
      patience_(patience) {}

std::vector<std::string> Nodes::call_each(const std::function<void(NodeId, client::NodeCall&)>& work) const {
  std::vector<std::string> objections(survey_.nodes.size());
  const auto visit = [&](NodeId node) {
    const protocol::NodeEntry& entry = survey_.nodes[node].entry;
    try {
      client::NodeCall call{{entry.host, entry.port}, credentials_, patience_};
      work(node, call);
    } catch (const std::exception& error) {
      objections[node] = fmt::format("{}: {}", entry.name, error.what());
    }
  };
  boost::asio::thread_pool callers{std::min(calls_at_once, survey_.nodes.size())};
  bool is_first = true;
  for (NodeId node = 0; node < survey_.nodes.size(); ++node) {
    if (survey_.nodes[node].failure || survey_.nodes[node].is_gone) continue;
    if (std::exchange(is_first, false)) {
      visit(node);
      if (!objections[node].empty()) break;
    } else {
      boost::asio::post(callers, [&visit, node] { visit(node); });
    }
  }
  callers.join();
  std::erase(objections, "");
  return objections;
}

void Nodes::tell_each(const protocol::Question& question) const {
  boost::asio::thread_pool callers{std::min(calls_at_once, survey_.nodes.size())};
  for (const client::NodeState& node : survey_.nodes) {
    if (node.failure || node.is_gone) continue;
    boost::asio::post(callers, [&] {
      try {
        brief_call(node.entry).ask<protocol::Taken>(question);
      } catch (const ClientError&) {
        return;
      }
    });
  }
  callers.join();
}

client::NodeCall Nodes::brief_call(const protocol::NodeEntry& node) const {
  return {{node.host, node.port}, credentials_, std::min<Duration>(patience_, std::chrono::seconds{3})};
}

std::optional<Bytes> Nodes::download(const protocol::NodeEntry& node, const std::string& name) const {
  try {
    return brief_call(node).download(name);
  } catch (const Unavailable&) {
    return std::nullopt;
  }
}

bool Nodes::have(CodeId module) const {
  std::atomic<bool> is_kept = false;
  // One that objects to this will object to the module too.
  std::ignore = call_each([&](NodeId /*node*/, client::NodeCall& call) {
    if (keeps(call, module)) is_kept = true;
  });
  return is_kept;
}

std::vector<std::string> Nodes::find_missing_modules() const {
  std::vector<std::set<CodeId>> needed(survey_.nodes.size());
  for (const client::ShardState& shard : survey_.shards) {
    if (shard.leader() == nullptr) continue;
    const std::vector<CodeId>& scheduled = shard.leader()->status->code.scheduled;
    for (const client::CopyState& copy :
         std::span{shard.copies}.first(shard.pinned ? 1 : shard.copies.size()))
      needed[copy.node].insert(scheduled.begin(), scheduled.end());
  }
  return call_each([&](NodeId node, client::NodeCall& call) {
    for (const CodeId module : needed[node]) {
      if (!keeps(call, module))
        throw Error("it does not have the module {}, which its shards need", code_name(module));
    }
  });
}

std::vector<std::string> Nodes::ship(const abi::Catalog& catalog, const std::set<CodeId>& modules,
                                     bool only_keeps) const {
  std::map<CodeId, folder::CodeBundle> bundles;
  for (const auto& type : catalog.types) {
    const module::Source& source = *module::source_of(*type);
    if (!modules.contains(source.id)) continue;
    if (!bundles.contains(source.id)) bundles[source.id] = {survey_.federation, {}, folder::files_of(source)};
    bundles[source.id].types.push_back(type->info().name);
  }
  if (bundles.empty()) return {};
  std::map<CodeId, Bytes> files;
  for (const auto& [code, bundle] : bundles)
    files[code] = signed_file(folder::pack_bytes(to_bytes(bundle), folder::bundle_seed));
  return call_each([&](NodeId /*node*/, client::NodeCall& call) {
    for (const auto& [code, file] : files) {
      call.upload(file);
      call.ask<protocol::Taken>(protocol::TakeCode{code, only_keeps});
    }
  });
}

}  // namespace tw::apply
