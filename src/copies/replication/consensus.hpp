#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/quantum.hpp"
#include "base/takeover_cause.hpp"
#include "storage/log.hpp"
#include "tagwarden/time.hpp"

namespace tw::replication {

/// A position in the shard's list of copies. Copy 0 is the planned leader.
using CopyId = std::uint32_t;

/// How this copy's log came to be, as far as the node can tell.
enum class Origin : std::uint8_t {
  created,    // The explicit first start of a new federation.
  restarted,  // Found on disk; it may be old.
  empty,      // A replacement disk, at every start until its ballot has a term.
  vouched,    // Found on disk, and an operator says that it is current.
  kept,       // The node restarted itself, and this copy had joined: its disk cannot be old.
};

struct Settings {
  CopyId self = 0;
  std::uint32_t copies = 1;
  bool pinned = false;
  Origin origin = Origin::created;
  Duration heartbeat{};
  Duration election_timeout{};
  std::uint64_t seed = 0;  // Different at every start.
  /// For a Status.
  std::function<std::string(CopyId)> name_of = [](CopyId copy) { return "copy " + std::to_string(copy); };
  /// Asked before a copy that is far behind drops its log to skip ahead. If not, it is asked again.
  std::function<bool()> may_drop_log = [] { return true; };
  /// A handover that is in no hurry waits until the owner has proposed all its work.
  std::function<bool()> has_proposed_all = [] { return true; };
  /// How late the leader may be before its heir takes over. Zero: the shard has no deadline to keep.
  Duration allowance{};

  /// Whether a follower is always ready to take over. It takes a third copy to agree that the leader is late.
  [[nodiscard]] bool has_heir() const { return allowance > Duration{} && copies > 2 && !pinned; }
};

/// Sends `head` followed by `body`, which may be null, as one message. It may be lost, doubled or reordered.
using Send = std::function<void(CopyId to, ByteView head, const SharedBytes& body)>;

enum class Role : std::uint8_t { recovering, follower, candidate, leader, halted };

using Cause = TakeoverCause;

struct Status {
  Role role = Role::recovering;
  std::uint32_t current_copies = 0;  // As a leader sees it: voting and caught up, itself included.
  std::string detail;                // What it waits for, or why it halted.
  std::vector<CopyId> behind;        // As a leader sees it: those that are not current.
  std::vector<CopyId> limping;       // And those that are late by habit.
};

/// What the owner will do with an entry, which decides when the other copies answer for it.
struct Awaited {
  bool held = false;
  bool committed = true;
};

/// Agrees on one shard's log among its copies. It does no I/O and reads no clock; `now` is monotonic.
///
/// It adds no entries of its own. A new leader's whole log will be committed once the owner proposes.
class Consensus {
 public:
  virtual ~Consensus() = default;

  /// Throws DecodeError for a malformed message, and is then unchanged.
  virtual void receive(CopyId from, ByteView message, Duration now) = 0;
  /// The connection to that copy broke, which hints that its process is gone.
  virtual void suspect(CopyId copy, Duration now) = 0;
  /// That copy has a new holder, with an empty disk. If it is this one, it halts. See membership.hpp.
  virtual void replace(CopyId /*copy*/, Duration /*now*/) {}
  /// An operator says that that copy is lost, and that this one's disk is current. If this one waits to hear
  /// from the others after a restart, the third will do. Returns whether it did wait, and could be vouched
  /// for.
  virtual bool do_without(CopyId /*copy*/) { return false; }
  /// Call after `Log::poll`, `receive` or `propose`. Returns when to call it again at the latest.
  virtual Duration poll(Duration now) = 0;
  /// The background job that feeds copies which are behind, and which no commit waits for. Call it after
  /// `poll`. Returns whether it sent anything.
  virtual bool catch_up(Duration /*now*/, const Quantum& /*quantum*/) { return false; }

  [[nodiscard]] virtual bool leading() const = 0;
  [[nodiscard]] virtual Term term() const = 0;
  [[nodiscard]] virtual std::optional<CopyId> leader() const = 0;
  /// Never decreases, and is never past `Log::last`.
  [[nodiscard]] virtual Index committed() const = 0;
  /// For a leader: two copies have the log through here, on disk or in memory. Only if both then lose their
  /// memory can a later leader lack those entries.
  [[nodiscard]] virtual Index held() const { return committed(); }
  /// For a new leader: its log may lack entries that an earlier one saw held.
  [[nodiscard]] virtual bool may_lack_held() const { return false; }
  [[nodiscard]] virtual Status status() const = 0;

  /// False unless leading, during a handover, and while too much waits for this copy's own disk.
  [[nodiscard]] virtual bool accepts_proposals() const = 0;
  virtual Index propose(SharedBytes payload, Index needed_from, Awaited awaited) = 0;

  [[nodiscard]] virtual Cause why_leading() const { return Cause::no_leader; }
  /// The copy that the leader of this term wants to lead next, if it has named one.
  [[nodiscard]] virtual std::optional<CopyId> heir() const { return std::nullopt; }
  [[nodiscard]] virtual bool is_heir() const { return false; }
  /// Whether this copy could start work at once if it led. An heir that cannot takes over from no leader that
  /// is only late, and a leader that is in no hurry waits for it.
  virtual void set_ready_to_lead(bool ready) = 0;
  /// For that long, neither stand nor help another copy to, unless the leader resigns or its connection
  /// breaks.
  virtual void be_patient(Duration duration) = 0;
  /// While reluctant, a copy hands leadership on, and stands only if no other copy is elected.
  virtual void set_reluctant(bool /*reluctant*/) {}
  /// The node is leaving: hand leadership to another copy if one can take it, and seek it no more.
  virtual void retire() = 0;
};

std::unique_ptr<Consensus> make_consensus(const Settings& settings, storage::Log& log, Send send,
                                          Duration now);

}  // namespace tw::replication
