#include "client/spool/piece.hpp"

#include <xxhash.h>

#include "tagwarden/codec.hpp"

namespace tw::client::spooled {
namespace {

struct Seal {
  static constexpr std::uint16_t of_format_2 = 0xd2f7;
  static constexpr std::size_t bytes = 12;

  std::uint16_t mark = of_format_2;
  std::uint16_t size = 0;
  std::uint64_t checksum = 0;
};

}  // namespace

Bytes seal(const Piece& piece) {
  const Bytes body = to_bytes(piece);
  Bytes sealed = to_bytes(Seal{.size = static_cast<std::uint16_t>(body.size()),
                               .checksum = XXH3_64bits(body.data(), body.size())});
  sealed.insert(sealed.end(), body.begin(), body.end());
  return sealed;
}

std::optional<Piece> unseal(ByteView bytes) {
  if (bytes.size() < Seal::bytes) return std::nullopt;
  Seal found;
  decode(bytes, found);
  if (found.mark != Seal::of_format_2 || found.size > bytes.size() ||
      found.checksum != XXH3_64bits(bytes.data(), found.size))
    return std::nullopt;
  return from_bytes<Piece>(bytes.first(found.size));
}

void find_pieces(ByteView page, const std::function<void(Piece)>& found) {
  while (!page.empty()) {
    std::optional<Piece> piece = unseal(page);
    page = page.subspan(piece ? seal(*piece).size() : 1);
    if (piece) found(*std::move(piece));
  }
}

}  // namespace tw::client::spooled
