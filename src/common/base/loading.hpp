#pragma once

#include <utility>

namespace tw {

/// While this lasts, the thread that made it runs what a module does as it loads.
class Loading {
 public:
  Loading() = default;
  ~Loading() { is_under_way() = outer_; }
  Loading(const Loading&) = delete;
  Loading& operator=(const Loading&) = delete;

  static bool on_this_thread() { return is_under_way(); }

 private:
  static bool& is_under_way() {
    constinit thread_local bool flag = false;
    return flag;
  }

  bool outer_ = std::exchange(is_under_way(), true);
};

}  // namespace tw
