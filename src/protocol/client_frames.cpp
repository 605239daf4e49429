#include "protocol/client_frames.hpp"

#include <xxhash.h>

namespace tw::protocol {

history::ItemsDigest digest_of(const ItemView& item) {
  Bytes tags = to_bytes(item.tag);
  encode(tags, item.progress);
  std::uint64_t hash = XXH3_64bits(tags.data(), tags.size());
  if (item.payload) hash = XXH3_64bits_withSeed(item.payload->data(), item.payload->size(), hash);
  return {hash, hash};
}

}  // namespace tw::protocol
