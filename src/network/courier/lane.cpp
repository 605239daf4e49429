#include "courier/lane.hpp"

namespace tw::net {
namespace {

/// Each takes memory, however few bytes lie between them.
constexpr std::size_t most_gaps = 32'768;

}  // namespace

void OutboundLane::push(ByteView head, const SharedBytes& body) {
  const auto size = static_cast<std::uint32_t>(head.size() + (body ? body->size() : 0));
  Frame& frame = frames_.emplace_back();
  frame.place = {end_, end_ + framing::frame_prefix_bytes + size};
  frame.head.resize(framing::frame_prefix_bytes);
  std::memcpy(frame.head.data(), &size, sizeof size);
  frame.head.insert(frame.head.end(), head.begin(), head.end());
  frame.body = body;
  end_ = frame.place.end;
}

Range OutboundLane::take_fresh(std::size_t most) {
  const Range range{sent_, std::min(end_, sent_ + most)};
  sent_ = range.end;
  return range;
}

void OutboundLane::append_to(Bytes& out, Range range) const {
  const auto copy_from = [&](ByteView piece, std::uint64_t begin) {
    if (range.begin < begin || range.begin - begin >= piece.size()) return;
    piece = piece.subspan(range.begin - begin);
    piece = piece.first(std::min(piece.size(), range.end - range.begin));
    append(out, piece);
    range.begin += piece.size();
  };
  auto frame = std::ranges::upper_bound(frames_, range.begin, {}, [](const Frame& f) { return f.place.end; });
  for (; range.begin < range.end; ++frame) {
    copy_from({frame->head.data(), frame->head.size()}, frame->place.begin);
    if (frame->body) copy_from(*frame->body, frame->place.begin + frame->head.size());
  }
}

void OutboundLane::acknowledge(Range range) {
  acknowledged_.add(range);
  while (!frames_.empty() && frames_.front().place.end <= acknowledged_.first_missing()) frames_.pop_front();
}

std::optional<Range> OutboundLane::unsettled(Range range) const {
  if (acknowledged_.covers(range)) return std::nullopt;
  return Range{std::max(range.begin, acknowledged_.first_missing()), range.end};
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
    const ByteView piece = take(bytes, std::min(space.size(), bytes.size()));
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
        take(bytes, after == early_.end() ? bytes.size() : std::min(bytes.size(), after->first - offset));
    append(run, piece.subspan(std::min(piece.size(), begin + run.size() - offset)));
    offset += piece.size();
  }
}

}  // namespace tw::net
