#pragma once

#include <algorithm>
#include <bit>
#include <span>
#include <vector>

#include "base/tags.hpp"

namespace tw::order {

/// Finds the earliest of many items' tags without looking at them all. It is a tree of lower bounds on blocks
/// of items, which each search tightens where it passes. So a tag may rise unannounced, and only a fall must
/// be told.
template <class Item, Tag (*TagOf)(const Item&)>
class LowerBounds {
 public:
  static constexpr std::size_t block = 16;

  explicit LowerBounds(std::span<Item> items)
      : items_(items),
        leaves_(std::bit_ceil((items.size() + block - 1) / block)),
        bounds_(2 * leaves_, Tag{Time::min()}) {}

  void fell(const Item& item, Tag to) {
    const auto position = static_cast<std::size_t>(&item - items_.data());
    for (std::size_t node = leaves_ + position / block; node > 0 && to < bounds_[node]; node /= 2)
      bounds_[node] = to;
  }

  Tag earliest(std::size_t node = 1) {
    if (node >= leaves_) return scan(node, [](Item&, Tag) {});
    const std::size_t likely = 2 * node + (bounds_[2 * node + 1] < bounds_[2 * node] ? 1 : 0);
    Tag found = earliest(likely);
    if (bounds_[likely ^ 1U] < found) found = std::min(found, earliest(likely ^ 1U));
    return bounds_[node] = found;
  }

  /// In the items' order.
  void each_through(Tag last, const auto& visit, std::size_t node = 1) {
    if (bounds_[node] > last) return;
    if (node >= leaves_) {
      scan(node, [&](Item& item, Tag tag) {
        if (tag <= last) visit(item);
      });
      return;
    }
    each_through(last, visit, 2 * node);
    each_through(last, visit, 2 * node + 1);
    bounds_[node] = std::min(bounds_[2 * node], bounds_[2 * node + 1]);
  }

 private:
  Tag scan(std::size_t leaf, const auto& visit) {
    Tag found = Tag::never();
    const std::size_t first = (leaf - leaves_) * block;
    for (std::size_t position = first; position < std::min(first + block, items_.size()); ++position) {
      const Tag tag = TagOf(items_[position]);
      found = earlier(found, tag);
      visit(items_[position], tag);
    }
    return bounds_[leaf] = found;
  }

  std::span<Item> items_;
  std::size_t leaves_;
  std::vector<Tag> bounds_;  // The root is at 1, and the children of n at 2n and 2n + 1.
};

}  // namespace tw::order
