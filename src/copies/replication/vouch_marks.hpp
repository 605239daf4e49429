#pragma once

#include "replication/local.hpp"

namespace tw::replication {

/// Leaves a trace of each vouched start on the other disks. Backups that were tried out with a vouch would
/// otherwise know of no start that the real nodes lack.
class VouchMarks {
 public:
  explicit VouchMarks(Local& local) : local_(local) {}

  /// This process is vouched for.
  void make();
  void on_message(CopyId from, const Vouched& vouched);
  void poll();

 private:
  Local& local_;
  storage::Vouch own_;
  bool is_on_disk_ = false;
  std::array<bool, max_copies> is_owed_{};
  Duration told_at_ = long_ago;
};

}  // namespace tw::replication
