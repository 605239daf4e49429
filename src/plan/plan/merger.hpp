#pragma once

#include <boost/pending/disjoint_sets.hpp>
#include <set>

#include "plan/units.hpp"

namespace tw::plan {

/// Merges units into larger ones.
class Merger {
 public:
  explicit Merger(std::vector<Unit> parts);

  struct Merge {
    std::vector<UnitId> roots;
    UnitId most_apart = 0;  // The root with the most groups, which are not gone through.
    Unit unit;
    bool pins_differ = false;
    bool has_apart_pair = false;
  };

  /// What merging these parts, and all that they have been merged with, would give.
  Merge consider(std::span<const UnitId> parts);
  void commit(Merge merge);

  /// The result's `of` is by part, and its units are numbered by their first parts. It has no ties or arcs.
  Units finish();
  /// The same, with those ties and arcs of the parts' graph that are still between different units.
  Units finish(const Units& parts);

 private:
  boost::disjoint_sets_with_storage<> sets_;
  // Both are valid at each set's root.
  std::vector<Unit> units_;
  std::vector<std::set<std::uint32_t>> apart_;
};

}  // namespace tw::plan
