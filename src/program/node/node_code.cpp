#include "node/node_code.hpp"

#include "base/error.hpp"
#include "module/load.hpp"
#include "node/logging.hpp"

namespace tw::node {
namespace {

using namespace std::chrono_literals;

constexpr Duration between_looks_for_files = 200ms;

/// A worker's first call would otherwise wait for a Python process to start.
void await_readiness(const abi::Catalog& catalog) {
  const auto is_ready = [](const auto& type) { return module::is_ready(*type); };
  const auto give_up = std::chrono::steady_clock::now() + 10s;
  while (std::ranges::count_if(catalog.types, is_ready) < std::ssize(catalog.types) &&
         std::chrono::steady_clock::now() < give_up)
    std::this_thread::sleep_for(2ms);
}

}  // namespace

NodeCode::NodeCode(std::filesystem::path folder, folder::ModuleList list, StandIn stand_in)
    : folder_(std::move(folder)), list_(std::move(list)), stand_in_(std::move(stand_in)) {
  for (const CodeDigest& digest : list_.digests) entries_[digest.code].digests = {digest};
  loader_ = std::jthread{std::bind_front(&NodeCode::load_those_asked_for, this)};
}

CodeId NodeCode::first(std::string_view type) const {
  const CodeId missed = lists_heard_ ? module_of(missed_, type) : unknown_code;
  return missed != unknown_code ? missed : module_of(list_.first, type);
}

bool NodeCode::has_heard_of_missed_starts() {
  lists_wanted_ = true;
  return lists_heard_;
}

void NodeCode::take_peers_lists(std::span<const folder::ModuleList> lists,
                                const std::set<std::string>& sinks) {
  for (const std::string& type : sinks) {
    for (const folder::ModuleList& list : lists) {
      const CodeDigest* its = list.digest_of(module_of(list.first, type));
      if (its == nullptr || list_.digest_of(its->code) != nullptr) continue;
      expect(*its);
      missed_.push_back({type, its->code});
      break;
    }
  }
  lists_heard_ = true;
}

CodeStore::Found NodeCode::find(CodeId module) {
  if (module == unknown_code) return {};
  const std::lock_guard lock{mutex_};
  Entry& entry = entries_[module];
  if (entry.stage == Stage::unasked) {
    entry.stage = Stage::asked;
    asked_.notify_one();
  }
  return {entry.stage == Stage::loaded ? &entry.catalog : nullptr, entry.stage == Stage::asked};
}

CodeStore::Found NodeCode::stand_in_for(CodeId module) {
  return {std::ranges::count(stand_in_.names, module) > 0 ? &stand_in_.catalog : nullptr};
}

std::optional<CodeDigest> NodeCode::digest_of(CodeId module) {
  const std::lock_guard lock{mutex_};
  const std::vector<CodeDigest>& digests = entries_[module].digests;
  return digests.empty() ? std::nullopt : std::optional{digests.front()};
}

void NodeCode::expect(const CodeDigest& module) {
  const std::lock_guard lock{mutex_};
  std::vector<CodeDigest>& digests = entries_[module.code].digests;
  if (std::ranges::count(digests, module) == 0) digests.push_back(module);
}

const abi::Catalog& NodeCode::load(CodeId module) {
  const std::lock_guard files{files_mutex_};
  std::unique_lock lock{mutex_};
  Entry& entry = entries_[module];
  if (entry.stage == Stage::loaded) return entry.catalog;
  lock.unlock();
  std::optional<folder::StoredModule> stored;
  try {
    stored = folder::read_module(folder_, module);
    if (!stored) throw Error("its files are damaged, or not all there");
    expect(stored->digest());
    abi::Catalog catalog = module::load_kept(module::read_kept(folder::module_path(folder_, module)));
    await_readiness(catalog);
    lock.lock();
    entry.catalog = std::move(catalog);
    entry.stage = Stage::loaded;
    return entry.catalog;
  } catch (const std::exception& error) {
    lock.lock();
    entry.is_stored = stored.has_value();
    entry.stage = stored ? Stage::refused : Stage::missing;
    throw Error("the code in {} cannot be used: {}", folder::module_path(folder_, module).string(),
                error.what());
  }
}

void NodeCode::store(const folder::StoredModule& module) {
  const std::lock_guard files{files_mutex_};
  folder::store_module(folder_, module);
  expect(module.digest());
  const std::lock_guard lock{mutex_};
  Entry& entry = entries_[module.id];
  entry.is_stored = true;
  if (entry.stage == Stage::missing || entry.stage == Stage::refused) entry.stage = Stage::unasked;
}

std::vector<std::vector<CodeDigest>> NodeCode::lacking() {
  std::vector<std::vector<CodeDigest>> modules;
  std::unique_lock lock{mutex_};
  for (auto& [module, entry] : entries_) {
    if (entry.is_stored || entry.digests.empty()) continue;
    lock.unlock();
    const bool is_stored = folder::has_module(folder_, module);
    lock.lock();
    entry.is_stored = is_stored;
    if (!is_stored) modules.push_back(entry.digests);
  }
  return modules;
}

// An operator may copy the files of a missing module in at any time.
void NodeCode::load_those_asked_for(const std::stop_token& stop) {
  ::pthread_setname_np(::pthread_self(), "loader");
  const auto is_asked = [](const auto& each) { return each.second.stage == Stage::asked; };
  for (std::unique_lock lock{mutex_}; !stop.stop_requested();) {
    asked_.wait_for(lock, stop, between_looks_for_files,
                    [&] { return std::ranges::any_of(entries_, is_asked); });
    for (auto& [module, entry] : entries_) {
      const Stage stage = entry.stage;
      if (stop.stop_requested() || (stage != Stage::asked && stage != Stage::missing)) continue;
      lock.unlock();
      try {
        if (stage == Stage::asked || folder::has_module(folder_, module)) load(module);
      } catch (const std::exception& error) {
        if (std::error_code gone; exists(folder::module_path(folder_, module), gone))
          spdlog::warn("{}", error.what());
      }
      lock.lock();
    }
  }
}

}  // namespace tw::node
