#pragma once

// A process and its child take turns with one box in shared memory.

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <chrono>

#include "tagwarden/bytes.hpp"

namespace tw::module {

/// The descriptors that a child is started with.
inline constexpr int box_descriptor = 3;
inline constexpr int lifeline_descriptor = 4;    // A pipe that ends with the parent.
inline constexpr int last_words_descriptor = 5;  // For a traceback, if it dies.

struct Box {
  std::atomic<std::uint32_t> turns = 0;  // Odd while it is the child's.
  std::array<std::atomic<bool>, 2> sleeps{};
  bool has_more = false;  // A long message comes in pieces, each of which is answered by an empty turn.
  std::uint32_t size = 0;
  std::array<std::uint8_t, std::size_t{256} << 10U> piece;
};

/// One end. Each call gives up and returns false once `is_there`, which it asks now and then, does.
class Channel {
 public:
  enum Side : std::uint8_t { parent, child };

  Channel(Box& box, Side side) : box_(box), side_(side) {}

  [[nodiscard]] bool has_turn() const { return box_.turns % 2 == side_; }

  /// It needs the turn.
  bool send(ByteView message, const auto& is_there) {
    while (true) {
      const std::size_t size = std::min(message.size(), box_.piece.size());
      std::ranges::copy(message.first(size), box_.piece.begin());
      message = message.subspan(size);
      box_.size = static_cast<std::uint32_t>(size);
      box_.has_more = !message.empty();
      pass_turn();
      if (message.empty()) return true;
      if (!await_turn(is_there)) return false;
    }
  }

  bool receive(Bytes& message, const auto& is_there) {
    for (message.clear(); await_turn(is_there); pass_turn()) {
      append(message, {box_.piece.data(), std::min<std::size_t>(box_.size, box_.piece.size())});
      if (!box_.has_more) return true;
    }
    return false;
  }

 private:
  void pass_turn() {
    ++box_.turns;
    if (box_.sleeps.at(1 - side_)) ::syscall(SYS_futex, &box_.turns, FUTEX_WAKE, 1);
  }

  bool await_turn(const auto& is_there) {
    // Waking a sleeper takes many times as long as a step. See journal/python-children.md.
    constexpr std::chrono::microseconds spin{20};
    for (const auto end = std::chrono::steady_clock::now() + spin; std::chrono::steady_clock::now() < end;) {
      if (has_turn()) return true;
    }
    const timespec between_looks = side_ == parent ? timespec{.tv_nsec = 10'000'000} : timespec{.tv_sec = 1};
    box_.sleeps.at(side_) = true;
    for (std::uint32_t seen = box_.turns; seen % 2 != side_; seen = box_.turns) {
      ::syscall(SYS_futex, &box_.turns, FUTEX_WAIT, seen, &between_looks);
      if (!has_turn() && !is_there()) return false;
    }
    box_.sleeps.at(side_) = false;
    return true;
  }

  Box& box_;
  Side side_;
};

}  // namespace tw::module
