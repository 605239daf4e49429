#include "black_box/files.hpp"

#include <charconv>

#include "folder/files.hpp"
#include "folder/kept_code.hpp"
#include "storage/followed_folders.hpp"

namespace tw::black_box {
namespace {

constexpr const char* marks_directory = "marks";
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

std::vector<fs::path> shards_in(const fs::path& generation) { return paths_in(generation, "shard-"); }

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
  Bytes packed = folder::pack_bytes(to_bytes(block.label), seed);
  append(packed, folder::pack_bytes(to_bytes(block.batches), seed, folder::Effort::low));
  return packed;
}

std::vector<StoredBlock> read_labels(const fs::path& file, std::uint64_t seed) {
  std::vector<StoredBlock> blocks;
  const std::unique_ptr<storage::File> opened = open_to_read(file);
  for (std::uint64_t offset = 0; opened;) {
    const Bytes label = envelope_at(*opened, offset);
    offset += label.size();
    const std::uint64_t size = envelope_size(*opened, offset);
    if (size == 0 || !storage::unseal_body(label, seed, file)) break;
    blocks.push_back({folder::unpack<Label>(label, seed, file), offset});
    offset += size;
  }
  return blocks;
}

std::vector<Bytes> read_batches(const fs::path& file, std::uint64_t offset, std::uint64_t seed) {
  const std::unique_ptr<storage::File> opened = open_to_read(file);
  if (!opened) throw Error("{} is gone", file.string());
  return folder::unpack<std::vector<Bytes>>(envelope_at(*opened, offset), seed, file);
}

std::optional<Bytes> pack_code(const folder::FolderView& node, CodeId code) {
  const folder::CodeBundle bundle{.files = folder::kept_files(node.path(), code)};
  if (bundle.files.empty()) return std::nullopt;
  return folder::pack_bytes(to_bytes(bundle), folder::bundle_seed);
}

void make_box(const fs::path& box) { storage::make_directory(box / marks_directory); }

fs::path mark_path(const fs::path& box, WallTime at) {
  return box / marks_directory / fmt::format("{:0{}}", at.count(), name_digits);
}

std::vector<WallTime> marks_in(const fs::path& box) {
  std::vector<WallTime> marks;
  for (const fs::path& path : paths_in(box / marks_directory)) {
    if (const auto at = number_in(path.filename().string())) marks.emplace_back(*at);
  }
  return marks;
}

}  // namespace tw::black_box
