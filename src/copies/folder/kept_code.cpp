#include "folder/kept_code.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <ranges>

#include "folder/files.hpp"
#include "module/load.hpp"
#include "storage/followed_folders.hpp"

namespace tw::folder {
namespace {

namespace fs = std::filesystem;

// A node uses what its shards need at every start, so a version goes only if both of these have passed it by.
constexpr std::size_t earlier_versions = 8;
constexpr std::chrono::hours of_use{24};

void note_use(const fs::path& kept) { ::utimensat(AT_FDCWD, kept.c_str(), nullptr, 0); }

bool is_kept(CodeId code, const fs::path& kept) {
  return fs::exists(kept) && module::read_kept(kept).id == code;
}

void write_kept_file(const fs::path& to, ByteView content) {
  storage::make_directory(to.parent_path());
  storage::write_atomically(*storage::open_disk(to.parent_path()), to.filename(), content);
}

/// A backlog from before an upgrade has the same program under another name, and nothing says what it read.
void lend_data_to_earlier_name(const module::Source& source, const fs::path& all) {
  const fs::path earlier = all / code_name(source.id_without_data);
  if (!fs::exists(earlier) || fs::exists(earlier / module::data_directory)) return;
  for (const std::string& name : std::views::keys(source.files)) {
    if (name.starts_with(module::own_data))
      write_kept_file(earlier / module::data_directory / name.substr(module::own_data.size()),
                      source.read(name));
  }
}

void copy(const module::Source& source, const fs::path& kept) {
  is_kept(source.id, kept) ? note_use(kept)
                           : store_module(kept.parent_path().parent_path(), {source.id, files_of(source)});
  if (source.has_own_data()) lend_data_to_earlier_name(module::read_kept(kept), kept.parent_path());
  for (const auto& [name, content] : source.data) {
    const fs::path to = kept / module::data_directory / name;
    if (!fs::exists(to) || module::content_of(to) != content) write_kept_file(to, content);
  }
}

/// No step needs a module of sinks and drivers, so a node with a full disk starts without that copy.
void copy_if_possible(const module::Source& source, const fs::path& kept) {
  try {
    copy(source, kept);
  } catch (const std::exception&) {
    std::error_code ignored;
    fs::remove_all(kept.string() + std::string{storage::draft_suffix}, ignored);
  }
}

void prune(const fs::path& all, const std::set<fs::path>& own) {
  std::multimap<fs::file_time_type, fs::path> earlier;
  for (const fs::directory_entry& entry : fs::directory_iterator{all}) {
    if (!own.contains(entry.path())) earlier.emplace(entry.last_write_time(), entry.path());
  }
  for (; earlier.size() > earlier_versions && earlier.begin()->first + of_use < earlier.rbegin()->first;
       earlier.erase(earlier.begin()))
    fs::remove_all(earlier.begin()->second);
}

}  // namespace

void keep_code(const DataFolder& folder, const abi::Catalog& catalog) {
  const fs::path all = folder.path() / code_directory;
  std::set<fs::path> own;
  try {
    for (const bool makes_steps : {true, false}) {
      for (const auto& type : catalog.types) {
        const module::Source* source = module::source_of(*type);
        if (source == nullptr || (type->info().kind == abi::Kind::federate) != makes_steps) continue;
        const auto [kept, is_new] = own.insert(all / code_name(source->id));
        if (is_new) makes_steps ? copy(*source, *kept) : copy_if_possible(*source, *kept);
      }
    }
    if (!own.empty() && fs::exists(all)) prune(all, own);
  } catch (const std::exception& error) {
    throw Error("cannot keep a copy of the module in {}: {}", all.string(), error.what());
  }
}

void keep_code(const DataFolder& folder, CodeId code, const CodeBundle& bundle) {
  const fs::path path = storage::present_path(folder.path());
  keep_code(path, code, bundle.files);
  // Code that is brought back into use goes with today's data.
  if (!bundle.types.empty()) fs::remove_all(path / code_directory / code_name(code) / module::data_directory);
}

void keep_code(const fs::path& folder, CodeId code, std::span<const CodeBundle::File> files) {
  const fs::path kept = folder / code_directory / code_name(code);
  is_kept(code, kept) ? note_use(kept) : store_module(folder, {code, {files.begin(), files.end()}});
}

std::vector<CodeBundle::File> kept_files(const fs::path& folder, CodeId code) {
  const fs::path kept = storage::present_path(folder) / code_directory / code_name(code);
  return is_kept(code, kept) ? files_of(module::read_kept(kept)) : std::vector<CodeBundle::File>{};
}

KeptCode::KeptCode(abi::Catalog own, Options options) : own_(std::move(own)), options_(std::move(options)) {
  for (const auto& type : own_.types) {
    const module::Source* source = module::source_of(*type);
    if (source == nullptr) continue;
    ids_[type->info().name] = source->id;
    if (std::ranges::count(sources_, source) == 0) sources_.push_back(source);
  }
}

CodeId KeptCode::own(std::string_view type) const {
  const auto found = ids_.find(type);
  return found == ids_.end() ? unknown_code : found->second;
}

const abi::Catalog* KeptCode::find(CodeId code) {
  if (std::ranges::count(sources_, code, &module::Source::id) > 0 ||
      std::ranges::count(options_.stood_in_for, code) > 0)
    return &own_;
  if (const abi::Catalog* catalog = look_up(loaded_, code)) return catalog;
  const std::lock_guard lock{loading_};
  if (const abi::Catalog* catalog = look_up(loaded_, code)) return catalog;
  if (code != unknown_code && !refused_.contains(code) && !missed_.contains(code)) options_.fetch(code);
  for (const fs::path& folder : options_.folders) {
    const fs::path kept = storage::present_path(folder / code_directory / code_name(code));
    if (const abi::Catalog* catalog = load(code, kept)) return catalog;
  }
  if (code != unknown_code && !refused_.contains(code)) missed_.insert(code);
  return nullptr;
}

const abi::Catalog* KeptCode::find_for_new_steps(CodeId code) {
  if (const abi::Catalog* catalog = look_up(python_beside_, code)) return catalog;
  if (const abi::Catalog* catalog = find(code)) return catalog;
  const std::lock_guard lock{loading_};
  if (const auto kept = untried_python_.extract(code)) {
    try {
      if (fs::exists(kept.mapped() / module::data_directory)) with_kept_data_[code] = kept.mapped();
      add(python_beside_, code, load_python(kept.mapped()));
    } catch (const std::exception& error) {
      failures_[code] = error.what();
      options_.warn(fmt::format("the code in {} cannot be used: {}", kept.mapped().string(), error.what()));
    }
  }
  return look_up(python_beside_, code);
}

void KeptCode::renew(CodeId code) {
  const std::lock_guard loading{loading_};
  if (failures_.erase(code) > 0) {
    refused_.erase(code);
    if (look_up(python_beside_, code) == nullptr) with_kept_data_.erase(code);
  }
  if (!with_kept_data_.contains(code)) return;
  const fs::path kept = storage::present_path(with_kept_data_[code]);
  if (fs::exists(kept / module::data_directory)) return;
  abi::Catalog catalog = load_python(kept);
  with_kept_data_.erase(code);
  const std::lock_guard lock{mutex_};
  superseded_.push_back(python_beside_.extract(code));
  python_beside_.emplace(code, std::move(catalog));
}

bool KeptCode::keeps(CodeId code) {
  const bool is_loaded = find(code) != nullptr;
  const std::lock_guard lock{loading_};
  if (const auto now = std::chrono::steady_clock::now();
      options_.notes_use && now >= use_noted_until_[code]) {
    use_noted_until_[code] = now + std::chrono::hours{1};
    for (const fs::path& folder : options_.folders)
      note_use(storage::present_path(folder / code_directory / code_name(code)));
  }
  return is_loaded || refused_.contains(code);
}

const abi::Catalog* KeptCode::look_up(const Catalogs& catalogs, CodeId code) {
  const std::lock_guard lock{mutex_};
  const auto found = catalogs.find(code);
  return found == catalogs.end() ? nullptr : &found->second;
}

const abi::Catalog* KeptCode::add(Catalogs& catalogs, CodeId code, abi::Catalog catalog) {
  const std::lock_guard lock{mutex_};
  return &catalogs.emplace(code, std::move(catalog)).first->second;
}

std::string KeptCode::failure_of(CodeId code) {
  const std::lock_guard lock{loading_};
  return failures_.contains(code) ? failures_[code] : "its files are gone";
}

std::set<CodeId> KeptCode::take_missed() {
  const std::lock_guard lock{loading_};
  return std::exchange(missed_, {});
}

// Only its types tell which of the own modules it is a version of.
abi::Catalog KeptCode::load_python(const fs::path& kept) const {
  const module::Source source = module::read_kept(kept);
  std::string failure = "this node has no Python module with its types";
  for (const module::Source* present : sources_) {
    if (!present->is_python()) continue;
    try {
      abi::Catalog catalog = module::load_python_beside(source, *present);
      const auto is_its = [&](const auto& type) { return own(type->info().name) == present->id; };
      if (std::ranges::any_of(catalog.types, is_its)) return catalog;
    } catch (const Error& error) {
      failure = error.what();
    }
  }
  throw Error("{}", failure);
}

const abi::Catalog* KeptCode::load(CodeId code, const fs::path& kept) {
  try {
    if (refused_.contains(code) || !fs::exists(kept)) return nullptr;
    const module::Source source = module::read_kept(kept);
    if (source.id != code) throw Error("its files are damaged, or not all there");
    if (options_.notes_use) note_use(kept);
    refused_.insert(code);
    if (source.is_python() && std::exchange(options_.takes_first_python, false)) options_.python = code;
    if (source.is_python() && code != options_.python) {
      // An earlier release gave the same files another name.
      const auto is_same = [&](const module::Source* own) { return module::has_same_files(source, *own); };
      if (std::ranges::any_of(sources_, is_same)) return add(loaded_, code, own_);
      untried_python_[code] = kept;
      return nullptr;
    }
    return add(loaded_, code, module::load_kept(source, sources_));
  } catch (const std::exception& error) {
    if (failures_.insert_or_assign(code, error.what()).second || refused_.contains(code))
      options_.warn(fmt::format("the code in {} cannot be used: {}", kept.string(), error.what()));
    return nullptr;
  }
}

}  // namespace tw::folder
