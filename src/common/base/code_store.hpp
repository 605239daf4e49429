#pragma once

#include <string_view>
#include <vector>

#include "base/code_id.hpp"
#include "tagwarden/abi.hpp"

namespace tw {

/// The code that a process was started with, which is its own, and what its node has kept from earlier
/// starts. Any thread may call it.
class CodeStore {
 public:
  virtual ~CodeStore() = default;
  /// Of the own module with that type.
  [[nodiscard]] virtual CodeId own(std::string_view type) const = 0;
  /// The code that an operator lets the own code stand in for.
  [[nodiscard]] virtual std::vector<CodeId> stood_in_for() const = 0;
  /// Null if it has no such code. The first call for one loads it, and the result lasts as long as the store.
  virtual const abi::Catalog* find(CodeId code) = 0;
  /// This also finds Python that can run beside the own. That is not trusted to make a step again.
  virtual const abi::Catalog* find_for_new_steps(CodeId code) { return find(code); }
  /// Whether it has that code's files, even if they cannot run. While it is asked, it keeps them.
  virtual bool keeps(CodeId code) { return find(code) != nullptr; }
};

}  // namespace tw
