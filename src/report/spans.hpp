#pragma once

#include <boost/icl/interval_set.hpp>

#include "tagwarden/time.hpp"

namespace tw::report {

/// Both ends are included.
struct Span {
  Time first{};
  Time last{};

  [[nodiscard]] bool contains(Time time) const { return first <= time && time <= last; }
};

/// A set of instants, in nanoseconds.
using Spans = boost::icl::interval_set<Time::rep, std::less, boost::icl::right_open_interval<Time::rep>>;

}  // namespace tw::report
