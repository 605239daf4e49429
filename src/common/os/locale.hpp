#pragma once

#include <clocale>

namespace tw::os {

/// From now on the calling thread reads and writes numbers and text as in the C locale, whoever calls
/// `setlocale`.
inline void keep_c_locale() {
  static auto* const plain = ::newlocale(LC_ALL_MASK, "C", nullptr);
  ::uselocale(plain);
}

}  // namespace tw::os
