#include "folder/packed_file.hpp"

#include <zstd.h>

#include "storage/sealed.hpp"

namespace tw::folder {
namespace {

namespace fs = std::filesystem;

constexpr std::uint64_t largest_body = std::uint64_t{4} << 30U;

std::unique_ptr<storage::Disk> disk_of(const fs::path& file) {
  return storage::open_disk(file.has_parent_path() ? file.parent_path() : ".");
}

}  // namespace

Bytes pack_bytes(ByteView body, std::uint64_t seed, Effort effort) {
  if (body.size() > largest_body)
    throw Error("{} bytes would go into one file, and the limit is {} GiB", body.size(), largest_body >> 30U);
  Bytes packed(ZSTD_compressBound(body.size()));
  const std::size_t size =
      ZSTD_compress(packed.data(), packed.size(), body.data(), body.size(), static_cast<int>(effort));
  if (ZSTD_isError(size) != 0) throw Error("cannot compress: {}", ZSTD_getErrorName(size));
  return storage::seal(ByteView{packed}.first(size), seed);
}

Unpacked unpack_bytes(ByteView file, std::uint64_t seed, const fs::path& path) {
  if (const auto unsealed = storage::unseal_body(file, seed, path.string())) {
    const ByteView packed = unsealed->body;
    const std::uint64_t size = ZSTD_getFrameContentSize(packed.data(), packed.size());
    Bytes body(size <= largest_body ? size : 0);
    const std::size_t got = ZSTD_decompress(body.data(), body.size(), packed.data(), packed.size());
    if (ZSTD_isError(got) == 0 && got == size) return {std::move(body), unsealed->format};
  }
  throw Error("{} is damaged, or comes from another folder", path.string());
}

Bytes read_file(const fs::path& path) {
  const auto disk = disk_of(path);
  const auto file = disk->open(path.filename(), storage::Access::read, storage::Caching::cached);
  if (!file) throw Error("{} is missing", path.string());
  return storage::read_whole(*file);
}

void write_file(const fs::path& path, ByteView content) {
  storage::write_atomically(*disk_of(path), path.filename(), content);
}

}  // namespace tw::folder
