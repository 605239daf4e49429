#include "black_box/files.hpp"

#include <charconv>

#include "folder/files.hpp"
#include "folder/modules.hpp"
#include "storage/followed_folders.hpp"

namespace tw::black_box {
namespace {

constexpr const char* marks_directory = "marks";
constexpr std::string_view shard_prefix = "shard-";
constexpr std::uint8_t between_notes = 0;
constexpr std::size_t name_digits = 20;

std::optional<std::int64_t> number_in(std::string_view name) {
  std::int64_t number = 0;
  const auto [end, error] = std::from_chars(name.begin(), name.end(), number);
  return name.size() == name_digits && end == name.end() && error == std::errc{} ? std::optional{number}
                                                                                 : std::nullopt;
}

std::unique_ptr<storage::File> open_to_read(const fs::path& file) {
  return storage::open_disk(file.parent_path())
      ->open(file.filename(), storage::Access::read, storage::Caching::cached);
}

/// Zero unless a whole one may be there.
std::uint64_t envelope_size(storage::File& file, std::uint64_t offset) {
  std::array<std::uint8_t, storage::seal_front_bytes> front{};
  if (file.read(offset, front) != front.size()) return 0;
  const std::uint64_t size = storage::sealed_size(front).value_or(0);
  return size <= file.size() - offset ? size : 0;
}

Bytes envelope_at(storage::File& file, std::uint64_t offset) {
  Bytes bytes(envelope_size(file, offset));
  file.read(offset, bytes);
  return bytes;
}

/// Where the first whole label in [from, end) begins.
std::optional<std::uint64_t> find_label(storage::File& file, std::uint64_t from, std::uint64_t end,
                                        std::uint64_t seed) {
  Bytes rest(end - from);
  rest.resize(file.read(from, rest));
  for (std::size_t place = 0; place < rest.size(); ++place) {
    const ByteView here = ByteView{rest}.subspan(place);
    const std::optional<std::uint64_t> size = storage::sealed_size(here);
    if (!size || *size > here.size()) continue;
    try {
      folder::unpack<Label>(here.first(*size), seed, "a label");
      return from + place;
    } catch (const std::runtime_error&) {
      continue;  // It is damaged too, or holds batches.
    }
  }
  return std::nullopt;
}

}  // namespace

fs::path box_of(const folder::FolderView& node, const BlackBoxSpec& spec) {
  return storage::present_path(node.path()).parent_path() / spec.folder /
         fmt::format("{}-{:.8}", node.node_name(), node.identity().text());
}

std::vector<fs::path> boxes_at(const fs::path& path) {
  const auto is_box = [](const fs::path& place) {
    std::error_code unreadable;
    return fs::is_directory(place / marks_directory, unreadable);
  };
  if (is_box(path)) return {path};
  std::vector<fs::path> boxes = paths_in(path);
  std::erase_if(boxes, std::not_fn(is_box));
  return boxes;
}

std::vector<fs::path> paths_in(const fs::path& directory, std::string_view prefix) {
  std::vector<fs::path> paths;
  if (!fs::is_directory(directory)) return paths;
  for (const std::string& name : storage::open_disk(directory)->list()) {
    if (name.starts_with(prefix)) paths.push_back(directory / name);
  }
  std::ranges::sort(paths);
  return paths;
}

fs::path generation_path(const fs::path& box, const folder::Identity& identity) {
  return box / fmt::format("generation-{}-{:08x}", identity.generation, identity.change);
}

std::vector<fs::path> generations_in(const fs::path& box) { return paths_in(box, "generation-"); }

fs::path shard_path(const fs::path& generation, ShardId shard) {
  return generation / folder::log_directory(shard);
}

ShardId shard_at(const fs::path& path) {
  const std::string number = path.filename().string().substr(shard_prefix.size());
  ShardId shard = none;
  std::from_chars(number.data(), number.data() + number.size(), shard);
  return shard;
}

std::vector<fs::path> shards_in(const fs::path& generation) { return paths_in(generation, shard_prefix); }

fs::path steps_path(const fs::path& shard, Index first, WallTime from) {
  return shard /
         fmt::format("{:0{}}-{:0{}}{}", first, name_digits, from.count(), name_digits, steps_extension);
}

std::vector<StepsFile> steps_in(const fs::path& shard) {
  std::vector<StepsFile> files;
  for (fs::path& path : paths_in(shard)) {
    const std::string stem = path.stem();
    if (path.extension() != steps_extension || stem.size() <= name_digits) continue;
    const auto first = number_in(stem.substr(0, name_digits));
    const auto from = number_in(stem.substr(name_digits + 1));
    if (first && from) files.push_back({std::move(path), static_cast<Index>(*first), WallTime{*from}});
  }
  return files;
}

std::uint64_t block_seed(const folder::Identity& identity, ShardId shard) {
  return folder::seed_of(identity, shard);
}

Bytes pack_block(const Block& block, std::uint64_t seed) {
  Label label = block.label;
  label.codes.emplace(block.codes.begin(), block.codes.end());
  Bytes packed = folder::pack_bytes(to_bytes(label), seed);
  append(packed, folder::pack_bytes(to_bytes(block.batches), seed, folder::Effort::low));
  return packed;
}

Labels read_labels(const fs::path& file, std::uint64_t seed, std::size_t most) {
  Labels found;
  const std::unique_ptr<storage::File> opened = open_to_read(file);
  const std::uint64_t end = opened ? opened->size() : 0;
  for (std::uint64_t offset = 0; offset < end && found.blocks.size() < most;) {
    const Bytes label = envelope_at(*opened, offset);
    const std::uint64_t size = envelope_size(*opened, offset + label.size());
    if (size > 0 && storage::unseal_body(label, seed, file)) {
      found.blocks.push_back({folder::unpack<Label>(label, seed, file), offset + label.size()});
      offset += label.size() + size;
      continue;
    }
    // A block that is being written, or was at a crash, is short and the last.
    const std::optional<std::uint64_t> next = find_label(*opened, offset + 1, end, seed);
    found.has_damage |= next || (size > 0 && !label.empty());
    offset = next.value_or(end);
  }
  return found;
}

std::vector<Bytes> read_batches(const fs::path& file, std::uint64_t offset, std::uint64_t seed) {
  const std::unique_ptr<storage::File> opened = open_to_read(file);
  if (!opened) throw Error("{} is gone", file.string());
  return folder::unpack<std::vector<Bytes>>(envelope_at(*opened, offset), seed, file);
}

std::optional<Bytes> pack_code(const folder::FolderView& node, CodeId code) {
  const folder::CodeBundle bundle{
      .files = folder::read_module(node.path(), code).value_or(folder::StoredModule{}).files};
  if (bundle.files.empty()) return std::nullopt;
  return folder::pack_bytes(to_bytes(bundle), folder::bundle_seed);
}

void make_box(const fs::path& box) { storage::make_directory(box / marks_directory); }

fs::path mark_path(const fs::path& box, WallTime at) {
  return box / marks_directory / fmt::format("{:0{}}", at.count(), name_digits);
}

void add_mark(const fs::path& box, const Mark& mark) {
  make_box(box);
  Bytes notes;
  bool is_new = !mark.note.empty();
  if (fs::exists(mark_path(box, mark.at))) {
    notes = folder::read_file(mark_path(box, mark.at));
    is_new = is_new && std::ranges::count(read_marks(box, mark.at), mark) == 0;
  }
  if (is_new && !notes.empty()) notes.push_back(between_notes);
  if (is_new) notes.insert(notes.end(), mark.note.begin(), mark.note.end());
  folder::write_file(mark_path(box, mark.at), notes);
}

std::vector<Mark> read_marks(const fs::path& box, WallTime at) {
  std::vector<Mark> marks{Mark{at}};
  for (const std::uint8_t byte : folder::read_file(mark_path(box, at)))
    byte == between_notes ? marks.push_back({at}) : marks.back().note.push_back(static_cast<char>(byte));
  return marks;
}

std::vector<WallTime> marks_in(const fs::path& box) {
  std::vector<WallTime> marks;
  for (const fs::path& path : paths_in(box / marks_directory)) {
    if (const auto at = number_in(path.filename().string())) marks.emplace_back(*at);
  }
  return marks;
}

}  // namespace tw::black_box
