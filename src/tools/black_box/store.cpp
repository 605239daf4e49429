#include "black_box/store.hpp"

#include "folder/code_bundle.hpp"
#include "folder/files.hpp"

namespace tw::black_box {
namespace {

// Files are deleted whole, so these bound how much goes at once.
constexpr std::uint64_t least_files = 64;
constexpr std::uint64_t least_files_a_shard = 16;  // However quiet it is beside the others.
constexpr std::uint64_t most_file_bytes = std::uint64_t{16} << 20U;
constexpr Duration longest_file = std::chrono::minutes{10};
/// What it leaves of its disk, which the logs may share. A tenth, if that is less.
constexpr std::uint64_t left_free = std::uint64_t{2} << 30U;

WallTime last_written(const fs::path& file) {
  return std::chrono::file_clock::to_sys(fs::last_write_time(file)).time_since_epoch();
}

void set_last_written(const fs::path& file, WallTime time) {
  fs::last_write_time(file, std::chrono::file_clock::from_sys(std::chrono::sys_time<Duration>{time}));
}

fs::path incident_flag_of(fs::path steps) { return steps.replace_extension(incident_extension); }

std::optional<folder::Identity> identity_in(const fs::path& generation) {
  try {
    return folder::load<folder::Identity>(generation / identity_file, 0);
  } catch (const std::runtime_error&) {
    return std::nullopt;
  }
}

/// A file's first block has all its codes. None if that is damaged, or of format 4.
std::optional<std::vector<CodeId>> codes_of(const fs::path& steps, const folder::Identity& generation) {
  try {
    const Labels first = read_labels(steps, block_seed(generation, shard_at(steps.parent_path())), 1);
    return first.blocks.empty() || first.has_damage ? std::nullopt : first.blocks.front().label.codes;
  } catch (const std::runtime_error&) {
    return std::nullopt;
  }
}

}  // namespace

Store::Store(const folder::FolderView& node, BlackBoxSpec spec) : node_(node), spec_(std::move(spec)) {
  make_box(box_);
  for (const fs::path& generation : generations_in(box_)) take_stock(generation);
  files_.sort([](const Steps& one, const Steps& other) { return one.span.from < other.span.from; });
}

void Store::take_stock(const fs::path& generation) {
  Needs all;
  for (const fs::path& path : paths_in(generation)) {
    if (path.extension() == storage::draft_suffix) fs::remove(path);
    if (!fs::is_regular_file(path)) continue;
    used_ += (support_[path] = {fs::file_size(path), last_written(path)}).bytes;
    all.insert(&support_[path]);
  }
  const std::optional<folder::Identity> identity = identity_in(generation);
  for (const fs::path& directory : shards_in(generation)) {
    Shard& shard = shards_[directory] = {generation};
    for (const StepsFile& found : steps_in(directory)) {
      const WallSpan span{found.from, std::max(found.from, last_written(found.path))};
      Steps& steps = files_.emplace_back(Steps{found.path, &shard, span, fs::file_size(found.path)});
      used_ += steps.bytes;
      if (fs::exists(incident_flag_of(found.path))) shard.incidents[span.to] = span.from;
      if (const auto codes = identity ? codes_of(found.path, *identity) : std::nullopt) {
        steps.needs = needs_of(generation, {codes->begin(), codes->end()});
      } else {
        steps.needs = all;
        std::erase_if(steps.needs, [&](const Support* each) { return each->last_used < span.from; });
      }
    }
  }
}

Store::Needs Store::needs_of(const fs::path& generation, const std::set<CodeId>& codes) const {
  Needs needs;
  const auto add_kept = [&](const std::string& name) {
    if (const auto kept = support_.find(generation / name); kept != support_.end())
      needs.insert(&kept->second);
  };
  add_kept(folder::plan_file);
  add_kept(identity_file);
  for (const CodeId code : codes) add_kept(folder::bundle_name(code));
  return needs;
}

std::vector<Store::Missing> Store::missing_for(const Block& block) const {
  std::vector<Missing> missing;
  const auto need = [&](const std::string& name, const std::function<std::optional<Bytes>()>& content) {
    if (support_.contains(generation_ / name)) return;
    if (std::optional<Bytes> bytes = content()) missing.push_back({generation_ / name, std::move(*bytes)});
  };
  need(folder::plan_file, [&] { return folder::read_file(node_.path() / folder::plan_file); });
  need(identity_file, [&] { return folder::pack_bytes(to_bytes(node_.identity()), 0); });
  for (const CodeId code : block.codes)
    need(folder::bundle_name(code), [&] { return pack_code(node_, code); });
  return missing;
}

bool Store::add(ShardId shard, const Block& block) {
  const Bytes packed = pack_block(block, block_seed(node_.identity(), shard));
  const std::vector<Missing> missing = missing_for(block);
  std::uint64_t bytes = packed.size();
  for (const Missing& each : missing) bytes += each.content.size();
  if (!make_room(bytes, needs_of(generation_, block.codes))) return false;

  for (const auto& [path, content] : missing) {
    storage::make_directory(generation_);
    folder::write_file(path, content);
    used_ += support_[path].bytes = content.size();
  }
  const Needs needs = needs_of(generation_, block.codes);
  for (auto& [path, support] : support_) {
    if (needs.contains(&support) && block.label.sealed.to > support.last_used)
      set_last_written(path, support.last_used = block.label.sealed.to);
  }
  append_to(*file_for(shard, block.label, needs), block, packed);
  written_ += packed.size();
  return true;
}

void Store::append_to(Steps& steps, const Block& block, ByteView packed) {
  const WallTime end = block.label.sealed.to;
  const std::unique_ptr<storage::Disk> disk = storage::open_disk(steps.path.parent_path());
  const bool is_new = steps.bytes == 0;
  const bool had_incident = !is_new && steps.shard->incidents.erase(steps.span.to) > 0;
  const bool is_first_incident = block.has_incident && !had_incident;
  if (is_first_incident)
    disk->open(incident_flag_of(steps.path).filename(), storage::Access::create, storage::Caching::cached);
  const auto file =
      disk->open(steps.path.filename(), is_new ? storage::Access::create : storage::Access::write,
                 storage::Caching::cached);
  if (!file) throw Error("{} is gone", steps.path.string());
  file->write(steps.bytes, packed);
  steps.span.to = std::max(steps.span.to, end);
  set_last_written(steps.path, steps.span.to);
  file->sync();
  if (is_new || is_first_incident) disk->sync_names();

  steps.bytes += packed.size();
  used_ += packed.size();
  if (had_incident || block.has_incident) steps.shard->incidents[steps.span.to] = steps.span.from;
  steps.shard->newest = end;
  newest_ = std::max(newest_, end);
}

Store::Place Store::file_for(ShardId shard, const Label& label, const Needs& needs) {
  const fs::path directory = shard_path(generation_, shard);
  Shard& known = shards_.try_emplace(directory, Shard{generation_}).first->second;
  const auto last = std::find_if(files_.rbegin(), files_.rend(),
                                 [&](const Steps& file) { return file.shard == &known && file.is_open; });
  if (last != files_.rend()) {
    const bool has_same_code =
        label.starts_round ? last->needs == needs : std::ranges::includes(last->needs, needs);
    last->is_open = has_same_code &&
                    written_ - last->written_before < spec_.size_bytes / least_files_a_shard &&
                    last->bytes < std::min(most_file_bytes, spec_.size_bytes / least_files) &&
                    label.sealed.to - last->span.from < std::min(longest_file, spec_.keep_for / 4);
    if (last->is_open) return std::prev(last.base());
  }
  if (!fs::exists(directory)) storage::make_directory(directory);
  const fs::path path = steps_path(directory, label.first, label.sealed.from);
  // A write that failed may have left one of that name.
  if (const auto torn = std::ranges::find(files_, path, &Steps::path); torn != files_.end()) remove(torn);
  return files_.insert(files_.end(), {path, &known, label.sealed, 0, true, needs, written_});
}

Store::Worth Store::worth_of(const Steps& file, const std::vector<WallTime>& marks) const {
  const WallSpan near = file.span.widened(spec_.around);
  if (const auto mark = std::ranges::lower_bound(marks, near.from); mark != marks.end() && *mark <= near.to)
    return Worth::marked;
  const auto incident = file.shard->incidents.lower_bound(near.from);
  return incident != file.shard->incidents.end() && incident->second <= near.to ? Worth::incident
                                                                                : Worth::plain;
}

Store::Stock Store::stock_beside(const Needs& needs, const std::vector<WallTime>& marks) {
  Stock stock;
  Needs of_evidence;
  for (auto file = files_.begin(); file != files_.end(); ++file) {
    const Worth worth = worth_of(*file, marks);
    Place& oldest = stock.oldest.try_emplace(worth, file).first->second;
    if (file->span.to < oldest->span.to) oldest = file;
    if (worth == Worth::plain) continue;
    stock.evidence_bytes += file->bytes;
    of_evidence.insert(file->needs.begin(), file->needs.end());
  }
  stock.lasting_bytes = stock.evidence_bytes;
  for (const Support* each : needs) of_evidence.erase(each);
  for (const Support* each : of_evidence) stock.lasting_bytes += each->bytes;
  return stock;
}

bool Store::make_room(std::uint64_t bytes, const Needs& needs) {
  const fs::space_info disk = fs::space(box_);
  const std::uint64_t reach = used_ + disk.available;
  const std::uint64_t disk_limit = reach - std::min({reach, left_free, disk.capacity / 10});
  const auto fits = [&] { return used_ + bytes <= std::min(spec_.size_bytes, disk_limit); };
  if (fits()) return true;

  std::uint64_t least = bytes;
  for (const Support* each : needs) least += each->bytes;
  if (least > spec_.size_bytes) return false;
  const std::vector<WallTime> marks = marks_in(box_);
  for (remove_unused_support(needs); !fits(); remove_unused_support(needs)) {
    Stock stock = stock_beside(needs, marks);
    // Whatever else has filled the disk, that is no reason to lose evidence, or to delete in vain.
    if (std::min(least + stock.lasting_bytes, spec_.size_bytes) > disk_limit)
      throw Error("the disk of {} is nearly full", box_.string());
    const bool is_for_disk = used_ + bytes <= spec_.size_bytes;
    is_short_of_disk_ |= is_for_disk;
    if (!is_for_disk && stock.evidence_bytes > spec_.size_bytes / 2) {
      // Otherwise old incidents would leave no room for what leads up to the next.
      stock.oldest.erase(Worth::plain);
    } else if (least + stock.lasting_bytes > spec_.size_bytes) {
      if (stock.lasting_bytes <= spec_.size_bytes / 2) return false;
      stock.oldest.erase(Worth::plain);
    }
    if (stock.oldest.empty()) return false;
    remove(stock.oldest.begin()->second);
  }
  return true;
}

Store::Place Store::remove(Place file) {
  fs::remove(file->path);
  if (fs::remove(incident_flag_of(file->path))) file->shard->incidents.erase(file->span.to);
  used_ -= file->bytes;
  return files_.erase(file);
}

void Store::expire() {
  const std::vector<WallTime> marks = marks_in(box_);
  for (auto file = files_.begin(); file != files_.end();) {
    // A shard's latest entries, which may have an incident, can be two rounds behind those of another.
    const WallTime now = std::max(file->shard->newest, newest_ - two_rounds);
    const bool has_expired =
        later_by(file->span.to, spec_.keep_for) < now && worth_of(*file, marks) == Worth::plain;
    file = has_expired ? remove(file) : std::next(file);
  }
  for (const WallTime mark : marks) {
    if (!files_.empty() && later_by(mark, spec_.around) < files_.front().span.from - longest_file)
      fs::remove(mark_path(box_, mark));
  }
  remove_unused_support({});
}

void Store::remove_unused_support(Needs needed) {
  for (const Steps& file : files_) needed.insert(file.needs.begin(), file.needs.end());
  std::erase_if(support_, [&](const auto& support) {
    if (needed.contains(&support.second)) return false;
    fs::remove(support.first);
    used_ -= support.second.bytes;
    std::error_code not_empty;
    for (const fs::path& shard : shards_in(support.first.parent_path())) fs::remove(shard, not_empty);
    fs::remove(support.first.parent_path(), not_empty);
    return true;
  });
}

}  // namespace tw::black_box
