#include "storage/sealed.hpp"

#ifdef __x86_64__
#include <xxh_x86dispatch.h>  // The same function, in the widest vectors that the processor has.
#else
#include <xxhash.h>
#endif

namespace tw::storage {
namespace {

constexpr std::array<char, 4> magic{'T', 'A', 'G', 'W'};

struct Front {
  std::array<char, 4> magic{};
  std::uint32_t version = 0;
  std::uint64_t body_bytes = 0;
};

constexpr std::size_t checksum_bytes = sizeof(std::uint64_t);
constexpr std::uint64_t max_body_bytes = std::uint64_t{1} << 40U;

}  // namespace

std::uint64_t checksum(ByteView bytes, std::uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

Bytes seal(ByteView body, std::uint64_t seed, std::uint32_t version) {
  Bytes sealed;
  sealed.reserve(seal_front_bytes + body.size() + checksum_bytes);
  encode(sealed, Front{magic, version, body.size()});
  append(sealed, body);
  encode(sealed, checksum(sealed, seed));
  return sealed;
}

std::optional<std::uint64_t> sealed_size(ByteView front) {
  if (front.size() < seal_front_bytes) return std::nullopt;
  const auto fields = from_bytes<Front>(front.first(seal_front_bytes));
  if (fields.magic != magic || fields.body_bytes > max_body_bytes) return std::nullopt;
  return seal_front_bytes + fields.body_bytes + checksum_bytes;
}

std::optional<Unsealed> unseal_body(ByteView bytes, std::uint64_t seed, const std::string& what) {
  const auto size = sealed_size(bytes);
  if (!size || *size > bytes.size()) return std::nullopt;
  ByteView covered = take(bytes, *size - checksum_bytes);
  if (checksum(covered, seed) != from_bytes<std::uint64_t>(bytes.first(checksum_bytes))) return std::nullopt;

  const std::uint32_t format = from_bytes<Front>(take(covered, seal_front_bytes)).version;
  require_format(format, what);
  return Unsealed{covered, format};
}

}  // namespace tw::storage
