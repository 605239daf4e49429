#include "black_box/store.hpp"

#include "folder/code_bundle.hpp"
#include "folder/files.hpp"

namespace tw::black_box {
namespace {

// Files are deleted whole, so these bound how much goes at once.
constexpr std::uint64_t least_files = 64;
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

}  // namespace

Store::Store(const folder::FolderView& node, BlackBoxSpec spec) : node_(node), spec_(std::move(spec)) {
  make_box(box_);
  for (const fs::path& generation : generations_in(box_)) take_stock(generation);
  files_.sort([](const Steps& one, const Steps& other) { return one.span.from < other.span.from; });
}

void Store::take_stock(const fs::path& generation) {
  for (const fs::path& path : paths_in(generation)) {
    if (path.extension() == storage::draft_suffix) fs::remove(path);
    if (fs::is_regular_file(path))
      used_ += (support_[path] = {fs::file_size(path), last_written(path)}).bytes;
  }
  for (const fs::path& directory : shards_in(generation)) {
    Shard& shard = shards_[directory] = {generation};
    for (const StepsFile& found : steps_in(directory)) {
      const WallSpan span{found.from, std::max(found.from, last_written(found.path))};
      used_ += files_.emplace_back(Steps{found.path, &shard, span, fs::file_size(found.path)}).bytes;
      if (fs::exists(incident_flag_of(found.path))) shard.incidents[span.to] = span.from;
    }
  }
}

void Store::add(ShardId shard, const Block& block) {
  const WallTime end = block.label.sealed.to;
  keep_support(folder::plan_file, end, [&] { return folder::read_file(node_.path() / folder::plan_file); });
  keep_support(identity_file, end, [&] { return folder::pack_bytes(to_bytes(node_.identity()), 0); });
  for (const CodeId code : block.codes)
    keep_support(folder::bundle_name(code), end, [&] { return pack_code(node_, code); });

  const Bytes packed = pack_block(block, block_seed(node_.identity(), shard));
  make_room(packed.size());
  Steps& steps = *file_for(shard, block.label);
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

void Store::keep_support(const std::string& name, WallTime used,
                         const std::function<std::optional<Bytes>()>& content) {
  const fs::path path = generation_ / name;
  if (!support_.contains(path)) {
    const std::optional<Bytes> bytes = content();
    if (!bytes) return;
    make_room(bytes->size());
    storage::make_directory(generation_);
    folder::write_file(path, *bytes);
    used_ += support_[path].bytes = bytes->size();
  }
  WallTime& last_used = support_[path].last_used;
  if (used > last_used) set_last_written(path, last_used = used);
}

Store::Place Store::file_for(ShardId shard, const Label& label) {
  const fs::path directory = shard_path(generation_, shard);
  Shard& known = shards_.try_emplace(directory, Shard{generation_}).first->second;
  const auto last = std::find_if(files_.rbegin(), files_.rend(),
                                 [&](const Steps& file) { return file.shard == &known && file.is_open; });
  if (last != files_.rend()) {
    last->is_open = last->bytes < std::min(most_file_bytes, spec_.size_bytes / least_files) &&
                    label.sealed.to - last->span.from < std::min(longest_file, spec_.keep_for / 4);
    if (last->is_open) return std::prev(last.base());
  }
  if (!fs::exists(directory)) storage::make_directory(directory);
  const fs::path path = steps_path(directory, label.first, label.sealed.from);
  // A write that failed may have left one of that name.
  if (const auto torn = std::ranges::find(files_, path, &Steps::path); torn != files_.end()) remove(torn);
  return files_.insert(files_.end(), {path, &known, label.sealed, 0, true});
}

Store::Worth Store::worth_of(const Steps& file, const std::vector<WallTime>& marks) const {
  const WallSpan near = file.span.widened(spec_.around);
  if (const auto mark = std::ranges::lower_bound(marks, near.from); mark != marks.end() && *mark <= near.to)
    return Worth::marked;
  const auto incident = file.shard->incidents.lower_bound(near.from);
  return incident != file.shard->incidents.end() && incident->second <= near.to ? Worth::incident
                                                                                : Worth::plain;
}

Store::Place Store::least_needed(const std::vector<WallTime>& marks, bool only_plain) {
  std::map<Worth, Place> oldest;
  std::uint64_t special_bytes = 0;
  for (auto file = files_.begin(); file != files_.end(); ++file) {
    const Worth worth = worth_of(*file, marks);
    if (only_plain && worth != Worth::plain) continue;
    oldest.try_emplace(worth, file);
    if (worth != Worth::plain) special_bytes += file->bytes;
  }
  // Otherwise old incidents would leave no room for what leads up to the next.
  if (special_bytes > spec_.size_bytes / 2) oldest.erase(Worth::plain);
  return oldest.empty() ? files_.end() : oldest.begin()->second;
}

void Store::make_room(std::uint64_t bytes) {
  const fs::space_info disk = fs::space(box_);
  const std::uint64_t reach = used_ + disk.available;
  const std::uint64_t disk_limit = reach - std::min({reach, left_free, disk.capacity / 10});
  if (used_ + bytes <= std::min(spec_.size_bytes, disk_limit)) return;

  std::uint64_t least = bytes;
  for (const auto& [path, support] : support_) least += path.parent_path() == generation_ ? support.bytes : 0;
  if (least > spec_.size_bytes)
    throw Error("its size is too small for the plan, the code and one round of steps");
  const std::vector<WallTime> marks = marks_in(box_);
  // Whatever else has filled the disk, that is no reason to lose evidence, or to delete in vain.
  std::uint64_t lasting = used_ + bytes;
  for (const Steps& file : files_) lasting -= worth_of(file, marks) == Worth::plain ? file.bytes : 0;
  if (std::min(lasting, spec_.size_bytes) > disk_limit)
    throw Error("the disk of {} is nearly full", box_.string());

  while (used_ + bytes > std::min(spec_.size_bytes, disk_limit)) {
    const bool is_for_disk = used_ + bytes <= spec_.size_bytes;
    is_short_of_disk_ |= is_for_disk;
    const auto file = least_needed(marks, is_for_disk);
    if (file == files_.end()) {
      remove_unused_support();
      throw Error("there is no room in {}", box_.string());
    }
    remove(file);
  }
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
  remove_unused_support();
}

void Store::remove_unused_support() {
  std::map<const Shard*, WallTime> oldest;
  for (const Steps& file : files_) oldest.try_emplace(file.shard, file.span.from);
  std::erase_if(support_, [&](const auto& support) {
    const auto needs_it = [&](const auto& shard) {
      return shard.first->generation == support.first.parent_path() &&
             shard.second <= support.second.last_used;
    };
    if (std::ranges::any_of(oldest, needs_it)) return false;
    fs::remove(support.first);
    used_ -= support.second.bytes;
    std::error_code not_empty;
    for (const fs::path& shard : shards_in(support.first.parent_path())) fs::remove(shard, not_empty);
    fs::remove(support.first.parent_path(), not_empty);
    return true;
  });
}

}  // namespace tw::black_box
