#pragma once

#include <array>
#include <memory>
#include <utility>
#include <vector>

#include "tagwarden/bytes.hpp"
#include "tagwarden/time.hpp"

namespace tw::order {

/// Where most messages spend the moment between being sent and being read. Each is copied once, however many
/// read it, and next to the one before, so that a tick works in a little memory that stays in the cache.
///
/// One message that waits keeps its whole page, so the pool has a limit, past which it takes nothing.
class PayloadPool {
  struct Page;

 public:
  /// The payload follows it.
  struct Item {
    Page* page = nullptr;
    Time arrived{};

    [[nodiscard]] const std::uint8_t* payload() const {
      return reinterpret_cast<const std::uint8_t*>(this + 1);
    }
    [[nodiscard]] std::uint8_t* payload() { return reinterpret_cast<std::uint8_t*>(this + 1); }
    void hold() const { ++page->holds; }
    void let_go() const { page->let_go(); }
  };

  static constexpr std::size_t page_bytes = std::size_t{32} << 10U;

  explicit PayloadPool(std::size_t most_pages = 256) : most_pages_(most_pages) {}
  PayloadPool(const PayloadPool&) = delete;
  PayloadPool& operator=(const PayloadPool&) = delete;

  /// Null if it is too large, or there is no room. Unless it is held, it lasts until the next call.
  const Item* put(Time arrived, ByteView payload) {
    Item* const item = allot(arrived, payload.size());
    if (item != nullptr && !payload.empty()) std::memcpy(item->payload(), payload.data(), payload.size());
    return item;
  }
  /// The same for a payload that the caller writes.
  Item* allot(Time arrived, std::size_t payload_bytes) {
    const std::size_t bytes = (sizeof(Item) + payload_bytes + alignof(Item) - 1) & -alignof(Item);
    if (used_ + bytes > page_bytes && !turn_page(bytes)) return nullptr;
    return new (open_->bytes.data() + std::exchange(used_, used_ + bytes)) Item{open_, arrived};
  }

 private:
  struct Page {
    explicit Page(PayloadPool& owner) : pool(owner) {}  // NOLINT(*-member-init): bytes are written first.
    void let_go() {
      if (--holds == 0) pool.free_.push_back(this);
    }

    PayloadPool& pool;
    std::size_t holds = 0;  // The pool's own counts, while the page is open.
    alignas(Item) std::array<std::uint8_t, page_bytes> bytes;
  };

  bool turn_page(std::size_t wanted_bytes);

  std::size_t most_pages_;
  std::vector<std::unique_ptr<Page>> pages_;
  std::vector<Page*> free_;  // The last is the likeliest to be in the cache.
  Page* open_ = nullptr;
  std::size_t used_ = page_bytes;
};

}  // namespace tw::order
