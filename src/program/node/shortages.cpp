#include "node/shortages.hpp"

#include <algorithm>
#include <array>
#include <new>
#include <system_error>
#include <utility>

namespace tw::node {
namespace {

constexpr Duration first_rest = std::chrono::seconds{1};
constexpr Duration longest_rest = std::chrono::seconds{30};

}  // namespace

// A failure comes from a log's threads, a replay or a module as text alone.
bool tells_of_shortage(std::string_view reason) {
  const auto names = [&](std::string_view cause) { return reason.find(cause) != std::string_view::npos; };
  return names(std::bad_alloc{}.what()) ||
         std::ranges::any_of(std::array{ENOMEM, EMFILE, ENFILE, EAGAIN},
                             [&](int code) { return names(std::generic_category().message(code)); });
}

std::optional<Duration> Shortages::on_halted(ShardId shard, std::string_view reason, Duration now) {
  if (!tells_of_shortage(reason)) return std::nullopt;
  Rest& rest = rests_[shard];
  const bool goes_on = now - rest.end < longest_rest;
  const Duration length = goes_on ? std::clamp(2 * rest.length, first_rest, longest_rest) : first_rest;
  rest = {length, now + length};
  return length;
}

std::vector<ShardId> Shortages::take_due(Duration now) {
  std::vector<ShardId> due;
  for (auto& [shard, rest] : rests_) {
    if (rest.end <= now && !std::exchange(rest.is_over, true)) due.push_back(shard);
  }
  return due;
}

Duration Shortages::until_due(Duration now) const {
  Duration wait = forever;
  for (const auto& [shard, rest] : rests_) {
    if (!rest.is_over) wait = std::min(wait, rest.end - now);
  }
  return wait;
}

}  // namespace tw::node
