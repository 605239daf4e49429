#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>
#include <utility>

#include "base/prefetch.hpp"

namespace tw {

/// The memory that one recurring piece of work has lately used. When a thread serves hundreds of clients,
/// none of a client's objects is in the cache at its next turn, and following their pointers waits for one
/// after another. Fetching them all beforehand lets those waits overlap.
///
/// It holds only hints, so an object may be destroyed without telling it.
class WorkingSet {
 public:
  /// While this lasts, the thread's calls of `note_use` tell that set.
  class Visit {
   public:
    explicit Visit(WorkingSet& set) : outer_(std::exchange(listening, set.begin_visit() ? &set : nullptr)) {}
    ~Visit() { listening = outer_; }
    Visit(const Visit&) = delete;
    Visit& operator=(const Visit&) = delete;

   private:
    WorkingSet* outer_;
  };

  struct Piece {
    std::uint64_t first_line : 56;
    std::uint64_t lines : 8;
  };

  static constexpr std::size_t most_pieces = 39;
  static constexpr std::size_t most_lines = 64;
  /// It forgets all this often, and then listens for a few visits.
  static constexpr unsigned visits_between_renewals = 64;
  static constexpr unsigned visits_listened_to = 4;

  static void note(const void* start, std::size_t bytes) {
    if (listening != nullptr && bytes > 0) [[unlikely]]
      listening->add(reinterpret_cast<std::uintptr_t>(start), bytes);
  }

  void fetch() const {
    for (const Piece piece : pieces()) {
      for (std::uint64_t line = piece.first_line; line < piece.first_line + piece.lines; ++line)
        prefetch(reinterpret_cast<const void*>(line * cache_line_bytes));  // NOLINT(*-no-int-to-ptr)
    }
  }

  [[nodiscard]] std::span<const Piece> pieces() const { return std::span{pieces_}.first(count_); }

 private:
  bool begin_visit() {
    const unsigned visit = visits_++ % visits_between_renewals;
    if (visit == 0) count_ = 0;
    return visit < visits_listened_to;
  }

  [[gnu::noinline]] void add(std::uintptr_t start, std::size_t bytes) {
    const std::uint64_t first = start / cache_line_bytes;
    const std::uint64_t lines = std::min(most_lines, (start + bytes - 1) / cache_line_bytes + 1 - first);
    for (Piece& piece : std::span{pieces_}.first(count_)) {
      if (piece.first_line < first && first + lines <= piece.first_line + piece.lines) return;
      if (piece.first_line != first) continue;
      piece.lines = std::max<std::uint64_t>(piece.lines, lines);
      return;
    }
    if (count_ < most_pieces) pieces_[count_++] = {first, lines};
  }

  // NOLINTNEXTLINE(*-non-const-global-variables): passing it down would touch every signature on the way.
  static constinit inline thread_local WorkingSet* listening = nullptr;

  std::uint32_t visits_ = 0;
  std::uint32_t count_ = 0;
  std::array<Piece, most_pieces> pieces_{};
};

template <class... Objects>
void note_use(const Objects*... objects) {
  (WorkingSet::note(objects, sizeof(Objects)), ...);
}

/// The start of each vector's storage. The processor follows a longer run by itself.
template <class Vector, class... Others>
void note_items(const Vector& vector, const Others&... others) {
  constexpr std::size_t most_bytes = 768;
  const auto* start = vector.data();
  if constexpr (requires { vector.front_free_capacity(); }) start -= vector.front_free_capacity();
  WorkingSet::note(static_cast<const void*>(start),
                   std::min(most_bytes, std::span{start, vector.capacity()}.size_bytes()));
  (note_items(others), ...);
}

}  // namespace tw
