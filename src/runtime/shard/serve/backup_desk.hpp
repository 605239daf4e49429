#pragma once

// A leader's part in a backup. No receiver may be cut after it has used a message or a frontier that its
// sender made after its own cut. So a leader that has been cut marks its parcels with the backup's number,
// and one that is prepared is cut before it opens such a parcel, if it has not been asked to by then.
//
// None of this is logged. Instead each leader confirms, once all are cut, that it has led all the while.
// If one has not, the backup begins again.
//
// A session that was closed between two cuts would keep only some of its counts, so closings wait meanwhile.

#include "shard/lead/links.hpp"
#include "shard/retain/trimmer.hpp"
#include "shard/settings/settings_keeper.hpp"

namespace tw::shard {

template <class Request>
concept BackupRequest =
    boost::mp11::mp_contains<boost::mp11::mp_list<protocol::CutShard, protocol::KeepLog, protocol::ReadLog>,
                             Request>::value;

class BackupDesk {
 public:
  BackupDesk(const LeaderParts& parts, Links& links, Trimmer& trimmer, const SettingsKeeper& settings,
             Index epoch);
  BackupDesk(const BackupDesk&) = delete;
  BackupDesk& operator=(const BackupDesk&) = delete;

  void serve(ClientId client, const protocol::CutShard& asked);
  void serve(ClientId client, const protocol::KeepLog& asked);
  void serve(ClientId client, const protocol::ReadLog& asked);

  void note_named_session(ClientId client) { named_.insert(client); }
  /// Calls `close` now, or once every shard has been cut.
  void close_session(ClientId client, std::function<void()> close);
  void forget(ClientId client) {
    closings_.erase(client);
    named_.erase(client);
  }

  /// Call a few times a second. Returns whether it closed a session.
  bool review();

 private:
  void prepare(std::uint64_t backup);
  void cut_once(std::uint64_t backup);
  void forget();
  void allow_closings();
  /// A restore could not tell which settings, code or stop such a cut is to go on with.
  [[nodiscard]] const char* what_is_under_way() const;
  void refuse(ClientId client, std::string reason) const;

  const LeaderParts& parts_;
  Links& links_;
  Trimmer& trimmer_;
  const SettingsKeeper& settings_;
  Index epoch_;
  std::uint64_t backup_ = 0;
  Duration lapses_at_ = forever;
  std::set<ClientId> named_;  // Other sessions have no counts.
  std::optional<Duration> closings_wait_until_;
  std::map<ClientId, std::function<void()>> closings_;
  protocol::ShardCut cut_;
  const char* under_way_ = nullptr;  // At the cut.
};

}  // namespace tw::shard
