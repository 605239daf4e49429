#pragma once

#include <mutex>

#include "change/order.hpp"
#include "net/station.hpp"
#include "node/offered_files.hpp"

namespace tw::node {

/// The file `changing` of a folder.
struct PendingChange {
  enum class Stage : std::uint8_t { prepared, stopped, combining };

  change::Order order;
  Stage stage = Stage::prepared;
  // Formats 4 and 5 noted here what the node had been started with.
  std::vector<CodeId> unused_modules{};
  Bytes unused_start{};

  static constexpr std::size_t format_4_fields = 3;
};

/// Tells the other nodes that this one takes no part, and forgets the change. Throws Error.
void withdraw_from(const change::Order& order, const std::filesystem::path& folder, const std::string& node);

/// A running node's part in `apply --stop`. Any thread may call it, and calls throw.
class ChangeDesk {
 public:
  /// Both outlive this.
  ChangeDesk(const folder::DataFolder& folder, const net::Station& station)
      : folder_(folder), station_(station) {}

  void foresee() const;
  void prepare(const protocol::PrepareChange& asked, ByteView signed_order);
  /// Call a few times a second.
  void expire();
  /// The node is told to exit for good, which ends a change that is only prepared.
  void give_up();
  /// The node is told to exit. Returns whether its next process is to make a change.
  bool begin();
  /// Whether that file is asked for only once the federation has stopped for the prepared change.
  [[nodiscard]] bool shows_stop(const std::string& file);

 private:
  [[nodiscard]] std::filesystem::path path() const;
  [[nodiscard]] bool is_prepared() const {
    return pending_ && pending_->stage == PendingChange::Stage::prepared;
  }
  void withdraw();

  const folder::DataFolder& folder_;
  const net::Station& station_;
  std::mutex mutex_;
  std::optional<PendingChange> pending_;
  std::chrono::steady_clock::time_point until_;
};

}  // namespace tw::node
