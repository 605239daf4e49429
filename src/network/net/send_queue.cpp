#include "net/send_queue.hpp"

#include "framing/frame.hpp"

namespace tw::net {
namespace {

constexpr std::size_t least_shared_bytes = 2048;
constexpr std::size_t full_piece_bytes = std::size_t{256} << 10U;

}  // namespace

void SendQueue::push(ByteView head, const SharedBytes& body) {
  if (pieces_.empty() || pieces_.back().shared || pieces_.back().copied.size() >= full_piece_bytes) {
    pieces_.push_back({.copied = std::exchange(spare_, {})});
  }
  Piece& piece = pieces_.back();
  const std::size_t frame_bytes = head.size() + (body ? body->size() : 0);
  encode(piece.copied, static_cast<std::uint32_t>(frame_bytes));
  append(piece.copied, head);
  if (body && body->size() >= least_shared_bytes) {
    piece.shared = body;
  } else if (body) {
    append(piece.copied, *body);
  }
  size_ += framing::frame_prefix_bytes + frame_bytes;
}

SendQueue::Buffers SendQueue::front() const {
  Buffers buffers;
  std::size_t skip = written_;
  const auto add = [&](const Bytes& bytes) {
    const std::size_t skipped = std::min(skip, bytes.size());
    skip -= skipped;
    if (skipped < bytes.size()) buffers.emplace_back(bytes.data() + skipped, bytes.size() - skipped);
  };
  for (const Piece& piece : pieces_) {
    if (buffers.size() + 2 > Buffers::capacity()) break;
    add(piece.copied);
    if (piece.shared) add(*piece.shared);
  }
  return buffers;
}

void SendQueue::pop(std::size_t bytes) {
  size_ -= bytes;
  written_ += bytes;
  while (!pieces_.empty()) {
    Piece& piece = pieces_.front();
    const std::size_t piece_bytes = piece.copied.size() + (piece.shared ? piece.shared->size() : 0);
    if (written_ < piece_bytes) break;
    written_ -= piece_bytes;
    if (piece.copied.capacity() <= 2 * full_piece_bytes) {
      spare_ = std::move(piece.copied);
      spare_.clear();
    }
    pieces_.pop_front();
  }
}

}  // namespace tw::net
