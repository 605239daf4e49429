#pragma once

#include <boost/icl/interval_set.hpp>

#include "tagwarden/time.hpp"

namespace tw::report {

/// Both ends are included.
struct Span {
  Time first{};
  Time last{};

  [[nodiscard]] Duration length() const { return last - first; }
  [[nodiscard]] bool overlaps(Span other) const { return first <= other.last && other.first <= last; }
  void include(Span more) { *this = {std::min(first, more.first), std::max(last, more.last)}; }
  [[nodiscard]] bool contains(Time time) const { return first <= time && time <= last; }
  friend bool operator==(Span, Span) = default;
};

/// A set of instants, in nanoseconds.
using Spans = boost::icl::interval_set<Time::rep, std::less, boost::icl::right_open_interval<Time::rep>>;

}  // namespace tw::report
