#pragma once

#include "shard/clock/host_clock.hpp"
#include "shard/incidents/incident_keeper.hpp"
#include "shard/recover/rebuilder.hpp"
#include "shard/retain/trimmer.hpp"
#include "shard/worker/environment.hpp"

namespace tw::shard {

/// Looks after the size of a copy's log a few times a second, and warns when it runs out of room.
class Housekeeper {
 public:
  Housekeeper(const ShardSpec& spec, storage::Log& log, Room& room, const history::Bookmarks* bookmarks,
              CodeStore* codes, HostClock& clock, Observer& observer)
      : spec_(spec),
        log_(log),
        room_(room),
        codes_(codes),
        clock_(clock),
        observer_(observer),
        trimmer_(spec, log, room, bookmarks) {}

  [[nodiscard]] Duration due_at() const { return due_at_; }
  void inspect(Duration now, Index committed);
  /// Does the trim that the last inspection called for, once its round has been read.
  void trim(const IncidentKeeper& incidents, Rebuilder& rebuilder);
  /// As of the last trim, nothing before this entry was needed but for the replay window.
  [[nodiscard]] Index needed_from() const { return needed_from_; }
  Trimmer& trimmer() { return trimmer_; }
  /// A leader knows its settings at once. A follower finds them in the next round.
  void take(const history::ShardSettings& settings);
  /// As in the checkpoint of the last trim.
  [[nodiscard]] const std::vector<CodeId>& modules() const { return modules_; }
  /// None expires before a recent round has told whether `apply` has changed this.
  [[nodiscard]] Duration incidents_kept_for() const {
    return has_recent_round_ ? incidents_kept_for_ : forever;
  }

 private:
  void expect(std::span<const CodeDigest> digests);

  const ShardSpec& spec_;
  storage::Log& log_;
  Room& room_;
  CodeStore* codes_;
  HostClock& clock_;
  Observer& observer_;
  Trimmer trimmer_;
  RoundFinder rounds_;
  Duration due_at_ = Duration::min();
  std::optional<Index> trim_as_of_;
  Index needed_from_ = 0;
  std::vector<CodeId> modules_;
  bool knows_settings_ = false;
  Duration incidents_kept_for_ = spec_.retention.incidents;
  Index last_at_start_ = log_.last();
  bool has_recent_round_ = false;
  bool at_quota_ = false;
  bool disk_full_ = false;
  std::uint64_t settings_version_ = 0;
};

}  // namespace tw::shard
