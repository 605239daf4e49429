#include "protocol/client_frames.hpp"

#include <xxhash.h>

namespace tw::protocol {

std::uint64_t hash_of(const ItemView& item, std::optional<std::uint64_t> position) {
  Bytes tags = to_bytes(item.tag);
  encode(tags, item.progress);
  if (item.sign) encode(tags, *item.sign);
  if (position) encode(tags, *position);
  std::uint64_t hash = XXH3_64bits(tags.data(), tags.size());
  if (item.payload) hash = XXH3_64bits_withSeed(item.payload->data(), item.payload->size(), hash);
  return hash;
}

std::uint64_t numbers_through(std::uint64_t last) { return last == 0 ? 0 : XXH3_64bits(&last, sizeof last); }

}  // namespace tw::protocol
