#pragma once

#include "replication/local.hpp"

namespace tw::replication {

/// A process that is vouched for claims no start, since that would let an old host shut out its replacement.
/// It has a random mark witnessed instead. A majority is enough to go on, and the others are told when they
/// are back.
class VouchMarks {
 public:
  explicit VouchMarks(Local& local) : local_(local) {}

  /// This process is vouched for.
  void make();
  /// It is to claim a start after all.
  void withdraw() { is_untold_ = {}; }
  void on_message(CopyId from, const Vouched& vouched);
  /// Tells the peers whose marks have been stored.
  void answer();
  void poll();
  [[nodiscard]] bool is_witnessed() const { return witnesses_.count() >= local_.settings().supporters(); }

 private:
  Local& local_;
  CopySet witnesses_;
  std::array<bool, max_copies> is_untold_{};
  std::array<StartNumber, max_copies> unanswered_{};  // Peers' marks that are on their way to the disk.
  Duration told_at_ = long_ago;
};

}  // namespace tw::replication
