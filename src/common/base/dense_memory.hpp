#pragma once

// The heap scatters the objects that a tick visits among all else, about one to a page, and a thread that
// serves a hundred vehicles then waits for the page tables at each. Memory from here holds only such objects,
// side by side and on huge pages. journal/dense-vehicles.md has the figures.

#include "tagwarden/bytes.hpp"

namespace tw {

/// A block that begins a cache line, and shares none. Any thread may take it, and any other give it back with
/// the same size. It is then kept for the next of about that size, and not returned to the system.
void* take_dense(std::size_t bytes);
void give_back_dense(void* block, std::size_t bytes) noexcept;

/// A base for the classes that `new` is to put there.
struct Dense {
  // NOLINTNEXTLINE(*-new-delete-overloads, cert-dcl54-cpp): only the sized form can give it back.
  static void* operator new(std::size_t bytes) { return take_dense(bytes); }
  static void operator delete(void* block, std::size_t bytes) { give_back_dense(block, bytes); }
};

template <class T>
struct DenseAllocator {
  using value_type = T;

  DenseAllocator() = default;
  template <class Other>
  DenseAllocator(const DenseAllocator<Other>& /*other*/) {}  // NOLINT(*-explicit-*)

  // NOLINTBEGIN(*-sizeof-expression, *-implicit-pointer-conversion): T may be a pointer.
  T* allocate(std::size_t count) { return static_cast<T*>(take_dense(count * sizeof(T))); }
  void deallocate(T* block, std::size_t count) { give_back_dense(block, count * sizeof(T)); }
  // NOLINTEND(*-sizeof-expression, *-implicit-pointer-conversion)
  bool operator==(const DenseAllocator&) const = default;
};

/// As Bytes.
using DenseBytes = std::vector<std::uint8_t, boost::noinit_adaptor<DenseAllocator<std::uint8_t>>>;

inline void append(DenseBytes& bytes, ByteView more) {
  if (more.empty()) return;
  bytes.resize(bytes.size() + more.size());
  std::memcpy(&bytes[bytes.size() - more.size()], more.data(), more.size());
}

}  // namespace tw
