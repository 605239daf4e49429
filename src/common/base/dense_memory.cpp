#include "base/dense_memory.hpp"

#include <pthread.h>
#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <memory>
#include <mutex>
#include <new>
#include <utility>

#include "base/inheriting_mutex.hpp"
#include "base/prefetch.hpp"

namespace tw {
namespace {

#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
constexpr std::size_t largest_dense_block = 0;  // A sanitizer watches only the heap.
#else
constexpr std::size_t largest_dense_block = std::size_t{16} << 10U;
#endif
constexpr std::size_t huge_page_bytes = std::size_t{2} << 20U;
/// Enough for a program with a few clients, which then needs no huge page.
constexpr std::size_t first_slab_bytes = std::size_t{256} << 10U;

/// Sizes have four significant bits, so that a block which comes back soon finds a taker.
constexpr std::size_t lines_for(std::size_t bytes) {
  const std::size_t lines = std::max<std::size_t>(1, (bytes + cache_line_bytes - 1) / cache_line_bytes);
  const std::size_t step = std::max<std::size_t>(1, std::bit_floor(lines) / 8);
  return (lines + step - 1) / step * step;
}

constexpr std::size_t size_count = lines_for(largest_dense_block) + 1;

struct Spare {
  Spare* next;
};

/// Blocks are given back and taken again with no lock. One that passes on its waiters' priority is handed to
/// a sleeper, so once two threads have met at it, every use costs a wake-up (journal/full-size.md).
struct DensePool {
  std::array<std::atomic<Spare*>, size_count> given_back{};  // By lines.
  InheritingMutex mutex;  // For what follows. Real-time threads share it with those that may be starved.
  char* unused = nullptr;
  std::size_t unused_bytes = 0;

  void give_back(std::size_t lines, Spare* first, Spare* last) {
    std::atomic<Spare*>& top = given_back.at(lines);
    last->next = top.load(std::memory_order_relaxed);
    while (!top.compare_exchange_weak(last->next, first, std::memory_order_release)) {
    }
  }

  void* cut(std::size_t bytes) {
    const std::scoped_lock lock(mutex);
    if (unused_bytes < bytes) add_slab();
    unused_bytes -= bytes;
    return std::exchange(unused, unused + bytes);
  }

  void add_slab() {
    const bool is_huge = unused != nullptr;
    const std::size_t bytes = is_huge ? huge_page_bytes : first_slab_bytes;
    unused = static_cast<char*>(::operator new (bytes, std::align_val_t{is_huge ? bytes : cache_line_bytes}));
    unused_bytes = bytes;
    if (is_huge) ::madvise(unused, bytes, MADV_HUGEPAGE);
  }
};

/// It outlives static objects. Another thread may have been in the middle of a change, so a child of `fork`
/// begins afresh.
DensePool& dense_pool() {
  static DensePool& pool = *new DensePool;
  return pool;
}

const int dense_pool_survives_forks =
    (dense_pool(), ::pthread_atfork(nullptr, nullptr, [] { std::construct_at(&dense_pool()); }));

/// A thread takes all the spares of a size at once, since taking only the first would need a lock.
thread_local std::array<Spare*, size_count> own_spares{};  // NOLINT(*-non-const-global-variables)

void give_back_own_spares() {
  for (std::size_t lines = 0; lines < size_count; ++lines) {
    Spare* const first = std::exchange(own_spares.at(lines), nullptr);
    if (first == nullptr) continue;
    Spare* last = first;
    while (last->next != nullptr) last = last->next;
    dense_pool().give_back(lines, first, last);
  }
}

Spare* take_all_spares(std::size_t lines) {
  struct AtThreadsEnd {
    ~AtThreadsEnd() { give_back_own_spares(); }
  };
  thread_local const AtThreadsEnd at_end;
  return dense_pool().given_back.at(lines).exchange(nullptr, std::memory_order_acquire);
}

}  // namespace

void* take_dense(std::size_t bytes) {
  if (bytes >= largest_dense_block) return ::operator new (bytes, std::align_val_t{cache_line_bytes});
  const std::size_t lines = lines_for(bytes);
  Spare*& spare = own_spares.at(lines);
  if (spare == nullptr) spare = take_all_spares(lines);
  return spare != nullptr ? std::exchange(spare, spare->next) : dense_pool().cut(lines * cache_line_bytes);
}

void give_back_dense(void* block, std::size_t bytes) noexcept {
  if (bytes >= largest_dense_block) return ::operator delete (block, std::align_val_t{cache_line_bytes});
  auto* const spare = ::new (block) Spare{};
  dense_pool().give_back(lines_for(bytes), spare, spare);
}

}  // namespace tw
