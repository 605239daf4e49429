#include "order/latecomers.hpp"

#include <algorithm>

#include "tagwarden/codec.hpp"

namespace tw::order {
namespace {

/// A run keeps the passage in front of the payload.
Latecomers::Waiting unpack(Tag tag, ByteView packed) {
  Latecomers::Waiting message{tag};
  decode(packed, message.passage);
  message.payload = packed;
  return message;
}

auto earliest_run(auto& inputs, std::uint32_t input) {
  const auto [first, last] = inputs.equal_range(input);
  return std::ranges::min_element(first, last, {},
                                  [](const auto& run) { return run.second.queue.next_tag(); });
}

}  // namespace

std::size_t Latecomers::size_in_bytes() const {
  std::size_t bytes = 0;
  for (const auto& [input, run] : inputs_) bytes += run.queue.size_in_bytes();
  return bytes;
}

void Latecomers::add(std::uint32_t input, const Waiting& message, Shelf& shelf) {
  auto [run, end] = inputs_.equal_range(input);
  while (run != end && run->second.last > message.tag) ++run;
  if (run == end) run = inputs_.emplace(input, Run{});
  Bytes packed = to_bytes(message.passage);
  packed.insert(packed.end(), message.payload.begin(), message.payload.end());
  run->second.queue.push({message.tag, {}, packed}, shelf);
  run->second.last = message.tag;
}

std::uint32_t Latecomers::next_input() const {
  const auto next = inputs_.lower_bound(turn_);
  return (next == inputs_.end() ? inputs_.begin() : next)->first;
}

Latecomers::Waiting Latecomers::front(std::uint32_t input) const {
  const Message message = earliest_run(inputs_, input)->second.queue.front();
  return unpack(message.tag, message.payload);
}

void Latecomers::pop(std::uint32_t input) {
  const auto run = earliest_run(inputs_, input);
  run->second.queue.pop();
  if (run->second.queue.empty()) inputs_.erase(run);
  turn_ = input + 1;
}

std::vector<std::pair<Tag, Bytes>> Latecomers::copies(std::uint32_t input) const {
  std::vector<std::pair<Tag, Bytes>> all;
  for (auto [run, end] = inputs_.equal_range(input); run != end; ++run) {
    for (const auto& [tag, packed] : run->second.queue.copies())
      all.emplace_back(tag, copy_of(unpack(tag, packed).payload));
  }
  return all;
}

}  // namespace tw::order
