#pragma once

// A lane is an ordered stream of frames. A connection has several, and a loss in one holds up no other.

#include <boost/container/small_vector.hpp>
#include <map>

#include "base/dense_memory.hpp"
#include "base/prefetch.hpp"
#include "courier/flat_queue.hpp"
#include "courier/packet.hpp"
#include "framing/frame.hpp"

namespace tw::net {

/// How far a lane's bytes may run ahead of the first that is missing.
inline constexpr std::uint64_t lane_span = std::uint64_t{4} << 20U;

/// Keeps frames until all their bytes are acknowledged. Bodies are shared, not copied.
class OutboundLane {
 public:
  void push(ByteView head, const SharedBytes& body);
  /// Takes up to `most` bytes that have never been sent.
  Range take_fresh(std::size_t most);
  /// `range` has been sent, and does not start among the bytes that are settled.
  void append_to(Bytes& out, Range range) const;
  void acknowledge(Range range);

  /// What may still have to be resent of `range`.
  [[nodiscard]] std::optional<Range> unsettled(Range range) const;
  [[nodiscard]] Range under_way() const { return {acknowledged_.first_missing(), sent_}; }
  [[nodiscard]] std::uint64_t unsent() const { return end_ - sent_; }
  [[nodiscard]] std::uint64_t outstanding() const { return sent_ - acknowledged_.first_missing(); }
  [[nodiscard]] std::uint64_t held() const { return unsent() + outstanding(); }
  /// Starts fetching what a tick would repeat, and room for the next.
  void fetch_ahead() const {
    constexpr std::size_t room = 512;
    for (std::size_t at = 0; at < std::min(heads_.size(), small_packet_bytes) + room; at += cache_line_bytes)
      prefetch(heads_.begin() + at);
  }

 private:
  struct Body {
    Range place;
    std::uint64_t heads_before = 0;  // As `heads_end_` was.
    SharedBytes bytes;
  };

  FlatQueue<DenseBytes> heads_;  // Each with its frame's size before it.
  std::uint64_t heads_end_ = 0;  // How many bytes that has ever been given.
  FlatQueue<std::vector<Body>> bodies_;
  Ranges<> acknowledged_;
  std::uint64_t sent_ = 0;
  std::uint64_t end_ = 0;
};

/// Puts chunks in order, whatever their order and however they overlap.
class InboundLane {
 public:
  explicit InboundLane(std::size_t max_frame_bytes)
      : max_frame_bytes_(max_frame_bytes), reader_(max_frame_bytes) {}

  /// Delivers the frames that it completes. Throws DecodeError for a chunk that is too far ahead, or a frame
  /// that is over the limit.
  template <class Deliver>
  void take(Chunk chunk, const Deliver& deliver) {
    while (const std::optional<ByteView> frame = next_in(chunk)) deliver(*frame);
    if (chunk.bytes.empty()) return;
    add(chunk.offset, chunk.bytes);
    while (const std::optional<ByteView> frame = next()) deliver(*frame);
  }

  /// All bytes before this have come.
  [[nodiscard]] std::uint64_t received() const { return end_; }
  [[nodiscard]] bool has_gap() const { return !early_.empty(); }
  /// The first ranges that have come beyond a gap, as many as `ranges` has room for.
  void list_early(auto& ranges) const {
    for (const auto& [begin, run] : early_) {
      if (ranges.empty() || ranges.back().end < begin) {
        if (ranges.size() == ranges.capacity()) return;
        ranges.push_back({begin, begin});
      }
      ranges.back().end += run.size();
    }
  }
  /// No more bytes than this wait for the rest of their frame, or for a gap to be filled.
  [[nodiscard]] std::uint64_t unread() const {
    return (early_.empty() ? end_ : early_.rbegin()->first + early_.rbegin()->second.size()) - delivered_;
  }
  [[nodiscard]] bool is_in_mid_frame() const { return delivered_ < end_; }

 private:
  /// Takes from the front of `chunk` what has come before, and the next frame if it is there whole.
  std::optional<ByteView> next_in(Chunk& chunk);
  void add(std::uint64_t offset, ByteView bytes);
  std::optional<ByteView> next();
  void extend(std::uint64_t offset, ByteView bytes);
  void keep(std::uint64_t offset, ByteView bytes);

  std::size_t max_frame_bytes_;
  std::uint64_t end_ = 0;  // The reader has had all before this.
  std::uint64_t delivered_ = 0;
  std::map<std::uint64_t, Bytes> early_;  // By offset. None overlap.
  framing::FrameReader reader_;
};

}  // namespace tw::net
