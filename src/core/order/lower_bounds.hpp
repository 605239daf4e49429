#pragma once

#include <algorithm>
#include <bit>
#include <span>
#include <utility>
#include <vector>

#include "tagwarden/time.hpp"

namespace tw::order {

/// Finds the earliest of many items' times or tags without looking at them all. It is a tree of lower bounds
/// on blocks of items, which each search tightens where it passes. So a key may rise unannounced, and only a
/// fall must be told. Its memory is fixed, and items that share a key cost no more than one pass.
template <class Item, auto KeyOf>
class LowerBounds {
 public:
  using Key = decltype(KeyOf(std::declval<const Item&>()));
  static constexpr std::size_t block = 8;  // Items in a leaf, and children of any other node.

  explicit LowerBounds(std::span<Item> items) : items_(items) {
    const std::size_t leaves = (items.size() + block - 1) / block;
    for (std::size_t level = 1; level < leaves; level *= block) first_leaf_ += level;
    bounds_.assign(first_leaf_ + leaves + block, none_left);
    for (const Item& item : items) fell(item, Key{Time::min()});
  }

  void fell(const Item& item, Key to) {
    const Number number = number_of(to);
    for (std::size_t node = leaf_of(&item); number < bounds_[node]; node = parent_of(node)) {
      bounds_[node] = number;
      if (node > 0) continue;
      earliest_ = &item;
      return;
    }
  }

  Key earliest() {
    if (earliest_ == nullptr) return Key{forever};
    if (number_of(KeyOf(*earliest_)) != bounds_[0]) find_earliest();
    return KeyOf(*earliest_);
  }

  /// In the items' order, leaving out those at `forever`. `visit` may raise keys, but must lower none.
  void each_through(Key last, const auto& visit) {
    const Number number = lesser(number_of(last), none_left - 1);
    if (bounds_[0] <= number) visit_through(number, visit, 0);
  }

 private:
  // Keys as numbers, which are compared with no branch.
  static constexpr auto number_of(Time time) { return time.count(); }
  static constexpr auto number_of(Tag tag) { return __int128_t{tag.time.count()} << 64U | tag.microstep; }
  using Number = std::conditional_t<std::is_same_v<Key, Tag>, __int128_t, Time::rep>;

  static constexpr Number none_left = number_of(Key{forever});

  static Number lesser(Number a, Number b) { return b < a ? b : a; }
  static std::size_t parent_of(std::size_t node) { return (node - 1) / block; }
  static std::size_t first_child_of(std::size_t node) { return node * block + 1; }
  [[nodiscard]] std::size_t leaf_of(const Item* item) const {
    return first_leaf_ + static_cast<std::size_t>(item - items_.data()) / block;
  }
  [[nodiscard]] std::span<Item> items_of(std::size_t leaf) const {
    const std::size_t first = (leaf - first_leaf_) * block;
    return items_.subspan(first, std::min(block, items_.size() - first));
  }

  /// Makes the node's bound the least of its items' keys, or of its children's bounds.
  void tighten(std::size_t node) {
    Number found = none_left;
    if (node >= first_leaf_) {
      for (const Item& item : items_of(node)) found = lesser(found, number_of(KeyOf(item)));
    } else {
#pragma GCC unroll 8
      for (std::size_t nth = 0; nth < block; ++nth)
        found = lesser(found, bounds_[first_child_of(node) + nth]);
    }
    bounds_[node] = found;
  }

  /// A bit for each child whose bound is at most `last`.
  [[nodiscard]] unsigned children_through(Number last, std::size_t node) const {
    unsigned children = 0;
#pragma GCC unroll 8
    for (std::size_t nth = 0; nth < block; ++nth)
      children |= static_cast<unsigned>(bounds_[first_child_of(node) + nth] <= last) << nth;
    return children;
  }

  /// Returns whether the node's bound has risen.
  bool visit_through(const Number& last, const auto& visit, std::size_t node) {
    const Number before = bounds_[node];
    if (node >= first_leaf_) {
      for (Item& item : items_of(node)) {
        if (number_of(KeyOf(item)) <= last) visit(item);
      }
    } else {
      bool risen = false;
      for (unsigned left = children_through(last, node); left != 0; left &= left - 1) {
        const std::size_t child = first_child_of(node) + std::countr_zero(left);
        if (bounds_[child] <= last) risen |= visit_through(last, visit, child);
      }
      if (!risen) return false;
    }
    tighten(node);
    return bounds_[node] != before;
  }

  void find_earliest() {
    for (std::size_t node = leaf_of(earliest_);; node = parent_of(node)) {
      tighten(node);
      if (node == 0) break;
    }
    Number best = number_of(KeyOf(*earliest_));
    if (bounds_[0] < best) search(best, 0);
  }

  /// Looks for an item before `best`. Of equal ones it takes the last, since work goes from the first.
  void search(Number& best, std::size_t node) {
    if (node >= first_leaf_) {
      for (const Item& item : items_of(node)) {
        if (number_of(KeyOf(item)) > best) continue;
        best = number_of(KeyOf(item));
        earliest_ = &item;
      }
      return tighten(node);
    }
    const Number bound = bounds_[node];
    const std::size_t likely = first_child_of(node) + std::bit_width(children_through(bound, node)) - 1;
    search(best, likely);
    if (best == bound) return;
    for (unsigned left = children_through(best - 1, node); left != 0;) {
      const unsigned nth = std::bit_width(left) - 1;
      left ^= 1U << nth;
      if (bounds_[first_child_of(node) + nth] < best) search(best, first_child_of(node) + nth);
    }
    tighten(node);
  }

  std::span<Item> items_;
  std::size_t first_leaf_ = 0;
  // If its key is the root's bound, that is exact. Null if there is no item.
  const Item* earliest_ = nullptr;
  std::vector<Number> bounds_;  // The root is at 0. Any other node's is the least of its children's.
};

}  // namespace tw::order
