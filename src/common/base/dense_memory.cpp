#include "base/dense_memory.hpp"

#include <pthread.h>
#include <sys/mman.h>

#include <algorithm>
#include <array>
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

struct DensePool {
  InheritingMutex mutex;  // Real-time threads share it with those that may be starved.
  char* unused = nullptr;
  std::size_t unused_bytes = 0;
  std::array<void*, lines_for(largest_dense_block) + 1> given_back{};  // By lines. Each leads to the next.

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

}  // namespace

void* take_dense(std::size_t bytes) {
  if (bytes >= largest_dense_block) return ::operator new (bytes, std::align_val_t{cache_line_bytes});
  const std::size_t lines = lines_for(bytes);
  DensePool& pool = dense_pool();
  const std::scoped_lock lock(pool.mutex);
  void*& spare = pool.given_back.at(lines);
  if (spare != nullptr) return std::exchange(spare, *static_cast<void**>(spare));
  const std::size_t size = lines * cache_line_bytes;
  if (pool.unused_bytes < size) pool.add_slab();
  pool.unused_bytes -= size;
  return std::exchange(pool.unused, pool.unused + size);
}

void give_back_dense(void* block, std::size_t bytes) noexcept {
  if (bytes >= largest_dense_block) return ::operator delete (block, std::align_val_t{cache_line_bytes});
  DensePool& pool = dense_pool();
  const std::scoped_lock lock(pool.mutex);
  *static_cast<void**>(block) = std::exchange(pool.given_back.at(lines_for(bytes)), block);
}

}  // namespace tw
