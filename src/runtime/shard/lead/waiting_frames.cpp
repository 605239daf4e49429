#include "shard/lead/waiting_frames.hpp"

namespace tw::shard {
namespace {

/// What a frame takes besides its content, so that a flood of empty ones counts too.
constexpr std::size_t overhead = 512;

}  // namespace

void WaitingFrames::add(Sender sender, Time tag, std::size_t bytes, std::function<void()> open) {
  std::deque<Frame>& line = lines_[sender];
  if (line.empty()) heads_.emplace(tag, sender);
  line.push_back({tag, bytes + overhead, std::move(open)});
  bytes_ += line.back().bytes;
}

void WaitingFrames::open_next() {
  const Sender sender = heads_.extract(heads_.begin()).value().second;
  std::deque<Frame>& line = lines_.at(sender);
  const Frame frame = std::move(line.front());
  line.pop_front();
  bytes_ -= frame.bytes;
  if (line.empty()) {
    lines_.erase(sender);
  } else {
    heads_.emplace(line.front().tag, sender);
  }
  frame.open();
}

void WaitingFrames::forget(Sender sender) {
  const auto line = lines_.extract(sender);
  if (!line) return;
  heads_.erase({line.mapped().front().tag, sender});
  for (const Frame& frame : line.mapped()) bytes_ -= frame.bytes;
}

}  // namespace tw::shard
