#pragma once

#include <filesystem>

#include "change/order.hpp"

namespace tw::change {

/// The file `changing` of a folder.
struct PendingChange {
  enum class Stage : std::uint8_t { prepared, stopped, combining /* only from formats 4 and 5 */ };

  Order order;
  Stage stage = Stage::prepared;
  // Formats 4 and 5 noted here what the node had been started with.
  std::vector<CodeId> unused_modules{};
  Bytes unused_start{};

  static constexpr std::size_t format_4_fields = 3;
};

/// Tells the other nodes for good that this one gives no export, and gives up its room. Throws Error.
void withdraw_from(const Order& order, const std::filesystem::path& folder, const std::string& node);

}  // namespace tw::change
