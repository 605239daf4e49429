#include "apply/shipping.hpp"

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>

#include "folder/code_bundle.hpp"
#include "folder/packed_file.hpp"
#include "module/load.hpp"

namespace tw::apply {
namespace {

bool has_valid_signature(const trust::Credentials& credentials, ByteView file) try {
  trust::open_operators_file(&credentials, file);
  return true;
} catch (const std::runtime_error&) {
  return false;
}

std::string kept_name(CodeId code) { return std::string{folder::kept_code_prefix} + code_name(code); }

}  // namespace

RunningCode running_code(const Plan& stored, const client::Survey& survey) {
  RunningCode running;
  std::set<std::pair<std::string, CodeId>> wanted;
  for (const ShardSpec& spec : stored.shards) {
    const client::ShardState& shard = survey.shards.at(spec.id);
    for (const client::CopyState& copy : shard.copies) {
      if (copy.status)
        running.started_with.insert(copy.status->code.own.begin(), copy.status->code.own.end());
    }
    if (shard.leader() == nullptr) continue;
    for (std::size_t type = 0; const CodeId code : shard.leader()->status->code.wanted)
      wanted.emplace(spec.types.at(type++).name, code);
  }
  running.wanted = {wanted.begin(), wanted.end()};
  return running;
}

CodeByType code_of(const abi::Catalog& catalog) {
  CodeByType codes;
  for (const auto& type : catalog.types) codes[type->info().name] = module::source_of(*type)->id;
  return codes;
}

std::set<CodeId> code_of_backlogs(const client::Survey& survey) {
  std::set<CodeId> codes;
  for (const client::ShardState& shard : survey.shards) {
    for (const client::CopyState& copy : shard.copies) {
      if (copy.status)
        codes.insert(copy.status->code.of_backlogs.begin(), copy.status->code.of_backlogs.end());
    }
  }
  return codes;
}

Nodes::Nodes(const client::Survey& survey, const std::filesystem::path& identity, Duration patience)
    : survey_(survey),
      credentials_(identity.empty() ? nullptr : std::make_shared<trust::Credentials>(identity)),
      patience_(patience) {}

std::vector<std::string> Nodes::call_each(const std::function<void(NodeId, client::NodeCall&)>& work) const {
  constexpr std::size_t calls_at_once = 16;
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

std::optional<Bytes> Nodes::download(const protocol::NodeEntry& node, const std::string& name) const {
  try {
    return client::NodeCall{{node.host, node.port}, credentials_, patience_}.download(name);
  } catch (const Unavailable&) {
    return std::nullopt;
  }
}

void Nodes::endorse_code_before(const abi::Catalog& next) const {
  std::set<CodeId> unsigned_code;
  for (const client::ShardState& shard : survey_.shards) {
    if (shard.leader() == nullptr) continue;
    const protocol::CodeStatus& code = shard.leader()->status->code;
    for (const CodeId each : code.running) {
      if (std::ranges::count(code.applied, each) == 0 || std::ranges::count(code.own, each) > 0)
        unsigned_code.insert(each);
    }
  }
  for (const auto& [type, code] : code_of(next)) unsigned_code.erase(code);
  std::vector<NodeId> all;
  for (NodeId node = 0; node < survey_.nodes.size(); ++node) {
    if (!survey_.nodes[node].is_gone) all.push_back(node);
  }
  for (const CodeId code : unsigned_code) std::ignore = endorse(code, all);
}

bool Nodes::endorse_lacking_code(const client::Survey& survey, std::set<CodeId>& tried) const {
  if (!credentials_) return false;
  bool has_signed = false;
  for (const client::ShardState& shard : survey.shards) {
    for (const client::CopyState& copy : shard.copies) {
      if (!copy.status || !copy.status->code.lacking) continue;
      std::vector<NodeId> others;
      for (const client::CopyState& other : shard.copies) {
        if (other.node != copy.node) others.push_back(other.node);
      }
      if (others.size() > 1 && tried.insert(*copy.status->code.lacking).second)
        has_signed |= endorse(*copy.status->code.lacking, others);
    }
  }
  return has_signed;
}

std::vector<std::string> Nodes::hand_on_code_of_backlogs(const Cluster& staying) const {
  const auto stays = [&](NodeId node) { return staying.find(survey_.nodes[node].entry.name) != none; };
  std::vector<std::string> obstacles;
  for (const CodeId code : code_of_backlogs(survey_)) {
    std::vector<NodeId> keepers;
    for (NodeId id = 0; id < survey_.nodes.size(); ++id) {
      const client::NodeState& node = survey_.nodes[id];
      if (!node.failure && !node.is_gone && download(node.entry, kept_name(code))) keepers.push_back(id);
    }
    const bool is_signed = (keepers.size() > 1 || !credentials_) && endorse(code, keepers);
    if (is_signed || keepers.empty() || std::ranges::any_of(keepers, stays)) continue;
    obstacles.push_back(
        fmt::format("a backlog needs the code {0}, which would leave with {1}. First copy code/{0} from its "
                    "folder to those "
                    "of the nodes that stay",
                    code_name(code), survey_.nodes[keepers.front()].entry.name));
  }
  return obstacles;
}

bool Nodes::endorse(CodeId code, const std::vector<NodeId>& witnesses) const {
  std::optional<Bytes> files;
  for (const NodeId witness : witnesses) {
    const client::NodeState& node = survey_.nodes.at(witness);
    // Without certificates there is no trust to protect.
    if (!credentials_ && (files || node.failure)) continue;
    if (node.failure) return false;
    std::optional<Bytes> its = download(node.entry, kept_name(code));
    if (credentials_ && (!its || (files && its != files))) return false;
    files = std::move(its);
  }
  if (!files) return false;
  const folder::CodeBundle bundle{
      survey_.federation, {}, from_bytes<std::vector<folder::CodeBundle::File>>(*files)};
  // If that fails, a node that lacks the code says so.
  return ship({{code, bundle}}, true).empty();
}

Bytes Nodes::signed_bundle(const folder::CodeBundle& bundle) const {
  return signed_file(folder::pack_bytes(to_bytes(bundle), folder::bundle_seed));
}

std::vector<std::string> Nodes::renew_signatures(const abi::Catalog& catalog) const {
  if (!credentials_) return {};
  std::map<CodeId, Bytes> files;
  for (const auto& type : catalog.types) {
    const module::Source& source = *module::source_of(*type);
    // It names no types, since it is no deployment and must leave the code's kept data alone.
    if (!files.contains(source.id))
      files[source.id] = signed_bundle({survey_.federation, {}, folder::files_of(source)});
  }
  return call_each([&](NodeId /*node*/, client::NodeCall& call) {
    for (const auto& [code, file] : files) {
      const std::optional<Bytes> offered = call.download(folder::bundle_name(code));
      if (!offered || has_valid_signature(*credentials_, *offered)) continue;
      call.upload(file);
      call.ask<protocol::Taken>(protocol::TakeCode{code, true});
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
  return ship(bundles, only_keeps);
}

std::vector<std::string> Nodes::ship(const std::map<CodeId, folder::CodeBundle>& bundles,
                                     bool only_keeps) const {
  if (bundles.empty()) return {};
  std::map<CodeId, Bytes> files;
  for (const auto& [code, bundle] : bundles) files[code] = signed_bundle(bundle);
  return call_each([&](NodeId /*node*/, client::NodeCall& call) {
    for (const auto& [code, file] : files) {
      call.upload(file);
      call.ask<protocol::Taken>(protocol::TakeCode{code, only_keeps});
    }
  });
}

}  // namespace tw::apply
