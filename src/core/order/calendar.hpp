#pragma once

#include <cstdint>
#include <map>
#include <utility>
#include <vector>

#include "base/prefetch.hpp"
#include "tagwarden/time.hpp"

namespace tw::order {

/// One alarm for each federate. Federates that share a time share a page, so a tick of thousands costs one
/// lookup each in a very small tree. A changed alarm leaves its old entry behind, to be passed over.
class Calendar {
 public:
  explicit Calendar(std::size_t federates) : alarms_(federates, forever) {}

  [[nodiscard]] Time alarm(std::uint32_t federate) const { return alarms_[federate]; }
  void prefetch(std::size_t federate) const { tw::prefetch(&alarms_[federate]); }

  /// `forever` clears it.
  void set(std::uint32_t federate, Time at) {
    if (std::exchange(alarms_[federate], at) != at && at != forever) enter(federate, at);
  }

  /// The earliest alarm, or `forever`.
  Time next() {
    while (!pages_.empty()) {
      auto& [at, federates] = *pages_.begin();
      while (!federates.empty() && alarms_[federates.back()] != at) federates.pop_back();
      if (!federates.empty()) return at;
      drop_first_page();
    }
    return forever;
  }

  /// Clears every alarm up to `until`, and passes its federate to `ring`, which must not set one.
  template <class Ring>
  void ring_until(Time until, Ring&& ring) {
    while (!pages_.empty() && pages_.begin()->first <= until) {
      const auto& [at, federates] = *pages_.begin();
      for (const std::uint32_t federate : federates) {
        if (alarms_[federate] != at) continue;
        alarms_[federate] = forever;
        ring(federate);
      }
      drop_first_page();
    }
  }

 private:
  using Pages = std::map<Time, std::vector<std::uint32_t>>;
  static constexpr std::size_t spare_pages = 16;

  // Out of line, so that the rest of `set` is inlined: most calls end there.
  [[gnu::noinline]] void enter(std::uint32_t federate, Time at) { page(at).push_back(federate); }

  std::vector<std::uint32_t>& page(Time at) {
    const auto found = pages_.lower_bound(at);
    if (found != pages_.end() && found->first == at) return found->second;
    if (spare_.empty()) return pages_.try_emplace(found, at)->second;
    Pages::node_type reused = std::move(spare_.back());
    spare_.pop_back();
    reused.key() = at;
    reused.mapped().clear();
    return pages_.insert(found, std::move(reused))->second;
  }

  void drop_first_page() {
    Pages::node_type page = pages_.extract(pages_.begin());
    if (spare_.size() < spare_pages) spare_.push_back(std::move(page));
  }

  std::vector<Time> alarms_;
  Pages pages_;
  std::vector<Pages::node_type> spare_;
};

}  // namespace tw::order
