#include "courier/lane.hpp"

namespace tw::net {
namespace {

/// Each takes memory, however few bytes lie between them.
constexpr std::size_t most_gaps = 32'768;
/// A longer one is kept like a body, so that it is never moved.
constexpr std::size_t longest_kept_head = 1024;

}  // namespace

void OutboundLane::push(ByteView head, const SharedBytes& body) {
  const auto add_body = [this](SharedBytes bytes) {
    const Range place{end_, end_ + bytes->size()};
    end_ = place.end;
    bodies_.tail().push_back({place, heads_end_, std::move(bytes)});
  };
  const bool is_long = head.size() > longest_kept_head;
  const std::size_t before = heads_.size();
  const auto size = static_cast<std::uint32_t>(head.size() + (body ? body->size() : 0));
  append(heads_.tail(), {reinterpret_cast<const std::uint8_t*>(&size), sizeof size});
  if (!is_long) append(heads_.tail(), head);
  heads_end_ += heads_.size() - before;
  end_ += heads_.size() - before;
  if (is_long) add_body(std::make_shared<const Bytes>(copy_of(head)));
  if (body && !body->empty()) add_body(body);
}

Range OutboundLane::take_fresh(std::size_t most) {
  const Range range{sent_, std::min(end_, sent_ + most)};
  sent_ = range.end;
  return range;
}

void OutboundLane::append_to(Bytes& out, Range range) const {
  const Body* body =
      std::ranges::upper_bound(bodies_, range.begin, {}, [](const Body& it) { return it.place.end; });
  const Body last{{end_, end_}, heads_end_};
  while (range.begin < range.end) {
    const Body& next = body == bodies_.end() ? last : *body;
    ByteView piece;
    if (range.begin < next.place.begin) {
      piece = ByteView{heads_}
                  .first(heads_.size() - (heads_end_ - next.heads_before))
                  .last(next.place.begin - range.begin);
    } else {
      piece = ByteView{*body++->bytes}.subspan(range.begin - next.place.begin);
    }
    piece = piece.first(std::min(piece.size(), range.end - range.begin));
    append(out, piece);
    range.begin += piece.size();
  }
}

void OutboundLane::acknowledge(Range range) {
  acknowledged_.add(range);
  const std::uint64_t first = acknowledged_.first_missing();
  for (; !bodies_.empty() && bodies_.front().place.end <= first; bodies_.pop_front())
    bodies_.front().bytes.reset();
  const Body last{{end_, end_}, heads_end_};
  const Body& next = bodies_.empty() ? last : bodies_.front();
  const std::size_t kept =
      heads_end_ - next.heads_before + next.place.begin - std::min(first, next.place.begin);
  heads_.pop_front(heads_.size() - kept);
}

std::optional<Range> OutboundLane::unsettled(Range range) const {
  if (acknowledged_.covers(range)) return std::nullopt;
  return Range{std::max(range.begin, acknowledged_.first_missing()), range.end};
}

std::optional<ByteView> InboundLane::next_in(Chunk& chunk) {
  if (chunk.offset > end_ || is_in_mid_frame() || !early_.empty()) return std::nullopt;
  chunk.offset += tw::take(chunk.bytes, std::min(chunk.bytes.size(), end_ - chunk.offset)).size();
  ByteView rest = chunk.bytes;
  if (rest.size() < framing::frame_prefix_bytes) return std::nullopt;
  const auto size = from_bytes<std::uint32_t>(tw::take(rest, framing::frame_prefix_bytes));
  if (size > std::min(rest.size(), max_frame_bytes_)) return std::nullopt;
  chunk.offset = delivered_ = end_ += framing::frame_prefix_bytes + size;
  chunk.bytes = rest.subspan(size);
  return rest.first(size);
}

void InboundLane::add(std::uint64_t offset, ByteView bytes) {
  if (offset > end_ + lane_span) throw DecodeError("a packet is too far ahead of those before it");
  if (early_.size() > most_gaps) throw DecodeError("its packets leave too many gaps");
  if (offset > end_) return keep(offset, bytes);
  extend(offset, bytes);
  for (; !early_.empty() && early_.begin()->first <= end_; early_.erase(early_.begin()))
    extend(early_.begin()->first, early_.begin()->second);
}

std::optional<ByteView> InboundLane::next() {
  const std::optional<ByteView> frame = reader_.next();
  if (frame) delivered_ += framing::frame_prefix_bytes + frame->size();
  return frame;
}

void InboundLane::extend(std::uint64_t offset, ByteView bytes) {
  for (bytes = bytes.subspan(std::min(bytes.size(), end_ - offset)); !bytes.empty();) {
    const std::span<std::uint8_t> space = reader_.space();
    const ByteView piece = tw::take(bytes, std::min(space.size(), bytes.size()));
    std::memcpy(space.data(), piece.data(), piece.size());
    reader_.filled(piece.size());
    end_ += piece.size();
  }
}

void InboundLane::keep(std::uint64_t offset, ByteView bytes) {
  while (!bytes.empty()) {
    const auto after = early_.upper_bound(offset);
    const auto before = after == early_.begin() ? early_.end() : std::prev(after);
    const bool joins = before != early_.end() && before->first + before->second.size() >= offset;
    auto& [begin, run] = joins ? *before : *early_.try_emplace(after, offset);
    const ByteView piece =
        tw::take(bytes, after == early_.end() ? bytes.size() : std::min(bytes.size(), after->first - offset));
    append(run, piece.subspan(std::min(piece.size(), begin + run.size() - offset)));
    offset += piece.size();
  }
}

}  // namespace tw::net
