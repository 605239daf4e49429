#pragma once

#include <algorithm>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/takeover_cause.hpp"
#include "storage/log.hpp"
#include "tagwarden/time.hpp"

namespace tw::replication {

/// A position in the shard's list of copies. Copy 0 is the planned leader.
using CopyId = std::uint32_t;

/// Of three copies.
inline CopyId third_beside(CopyId one, CopyId other) { return movable_copies - one - other; }

/// How this copy's log came to be, as far as the node can tell.
enum class Origin : std::uint8_t {
  created,    // The explicit first start of a new federation.
  restarted,  // Found on disk; it may be old.
  empty,      // A replacement disk, at every start until its ballot has a term.
  vouched,    // Found on disk, and an operator says that it is current.
  kept,       // The node restarted itself, and this copy had joined: its disk cannot be old.
};

struct BootMark;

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
  Time started{};  // Of its process, by any clock that hosts share. It only decides which of two gives way.
  bool uses_spare_time = false;  // Catch-up that no commit waits for is sent only by `Consensus::catch_up`.
  bool fails_over_quickly = false;  // The owner has deadlines, and any copy may lead.
  /// Called from `Consensus::poll`. It is a leader's last chance to propose, unless the handover fails.
  /// One that gives up for lack of followers gets it too.
  std::function<void()> before_handover = [] {};
  /// Of silence, before a leader of three gives up a copy's place. That copy then needs both others to come
  /// back, so this is longer than a pause or a cut usually lasts.
  Duration vacate_after = std::chrono::seconds{3};
  Holder holder{};  // Where this copy is.
  /// Whether the lead belongs where that copy is.
  std::function<bool(CopyId, Holder)> is_meant_to_lead = [](CopyId copy, Holder at) {
    return copy == 0 && !at;
  };
  /// How late a leader may be before its heir takes over. With zero, the shard has no heir.
  Duration heir_wait{};
  /// How late it may be again and again. It is less than that wait.
  Duration tolerance{};
  /// It outlives the consensus. Null if the host keeps none.
  BootMark* boot_mark = nullptr;
  /// Otherwise it only stores, votes and acknowledges.
  bool may_lead = true;

  [[nodiscard]] bool has_heir() const { return heir_wait > Duration{}; }
  /// How many others make a majority with one copy.
  [[nodiscard]] std::uint32_t supporters() const { return copies / 2; }
  /// With more than three copies, one that starts can do without some peer, which then misses its claim.
  [[nodiscard]] bool has_peers_to_spare() const { return copies > 3; }
};

/// Sends `head` followed by `body`, which may be null, as one message. It may be lost, doubled or reordered.
using Send = std::function<void(CopyId to, ByteView head, const SharedBytes& body)>;

enum class Role : std::uint8_t { recovering, follower, candidate, leader, halted };

/// A place that the shard can do without for now.
struct Absence {
  CopyId copy = 0;
  Duration silence{};      // Of its holder.
  bool is_vacant = false;  // On a majority of the disks. Otherwise it takes `Consensus::evict` first.
};

/// How much longer than usual the planned leader must have been fit before it gets the shard back.
struct HandbackDelays {
  Duration always{};
  Duration unless_restarted{};
};

struct Status {
  Role role = Role::recovering;
  std::uint32_t current_copies = 0;   // As a leader sees it: voting and caught up, its own disk too.
  std::string detail;                 // What it waits for, or why it halted.
  std::vector<CopyId> behind;         // As a leader sees it: those that are not current.
  bool vouched = false;               // An operator has just said that its disk is current.
  bool superseded = false;            // It has halted because another process has taken its place.
  bool by_earlier = false;            // That process started before this one.
  bool has_current_follower = false;  // One that may lead.
  bool wants_refill = false;  // The owner is to set the log aside, and start the copy again on an empty one.
  std::vector<Absence> absences{};  // As a leader sees them.
  std::optional<CopyId> heir{};     // As a leader sees it, if that one is warm.
  bool needs_all_copies = false;    // It is recovering, and a vouch would not spare it any.

  /// As a leader sees it: it has a majority without that copy, and all the others are current.
  [[nodiscard]] bool can_spare(CopyId copy) const {
    return current_copies + behind.size() >= movable_copies &&
           std::ranges::count(behind, copy) == std::ssize(behind);
  }
  [[nodiscard]] std::optional<Absence> vacancy() const {
    const auto vacant = std::ranges::find(absences, true, &Absence::is_vacant);
    return vacant == absences.end() ? std::nullopt : std::optional{*vacant};
  }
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
  /// Call after `Log::poll`, `receive` or `propose`. Returns when to call it again at the latest.
  virtual Duration poll(Duration now) = 0;
  /// Call after `poll` when the thread has time to spare. Returns whether it sent a copy some old entries.
  virtual bool catch_up(Duration /*now*/) { return false; }

  /// Gives `send` the messages that stand for this copy's heartbeats or answers while it cannot be polled.
  virtual void write_signs_of_life(const Send& /*send*/) const {}

  [[nodiscard]] virtual bool leading() const = 0;
  [[nodiscard]] virtual Term term() const = 0;
  [[nodiscard]] virtual std::optional<CopyId> leader() const = 0;
  /// Never decreases, and is never past `Log::last`.
  [[nodiscard]] virtual Index committed() const = 0;
  [[nodiscard]] virtual Status status() const = 0;
  /// The log is short of where the one that it is being sent ended when that began.
  [[nodiscard]] virtual bool is_catching_up() const { return false; }

  /// Whom it takes for each copy. The owner sends to those holders, and passes on no frame of any other.
  [[nodiscard]] virtual Places places() const { return {}; }
  /// Any copy's disk will do, but not its hearsay. It only tells a recovering copy whom to ask.
  virtual void hear_of(const Places& /*places*/) {}
  /// Gives away a place that `Status::absences` calls vacant. The owner of that holder is to start it on an
  /// empty log.
  virtual void name_holder(CopyId /*copy*/, Holder /*holder*/) {}
  /// For a leader that can spare that follower, or finds it absent: vacates its place, and keeps it so for a
  /// moment.
  virtual void evict(CopyId /*copy*/) {}

  /// False unless leading, during a handover, and while too much waits for this copy's own disk.
  [[nodiscard]] virtual bool accepts_proposals() const = 0;
  /// For a leader: what is left on the fullest disk that a commit needs, of the followers that it hears.
  [[nodiscard]] virtual std::optional<std::uint64_t> followers_free_bytes() const { return std::nullopt; }
  virtual Index propose(SharedBytes payload, Index needed_from) = 0;

  /// Whether this copy could start work at once if it led. Leadership is handed only to one that can.
  virtual void set_ready_to_lead(bool ready) = 0;
  /// A cold copy could lead, but only after a replay. A leader that is in no hurry calls it its successor,
  /// and waits a moment for it to warm up.
  virtual void set_cold(bool /*cold*/) {}
  [[nodiscard]] virtual bool is_successor() const { return false; }
  /// It is to stay warm, and then takes over as soon as the leader is late.
  [[nodiscard]] virtual bool is_heir() const { return false; }
  /// It stands as the heir or in a handover, so it is all but sure to lead within a few syncs.
  [[nodiscard]] virtual bool stands_unopposed() const { return false; }
  /// For a leader.
  [[nodiscard]] virtual TakeoverCause cause() const { return TakeoverCause::no_leader; }
  /// For that long, neither stand nor help another copy to, unless the leader resigns or its connection
  /// breaks.
  virtual void be_patient(Duration duration) = 0;
  /// While reluctant, a copy hands leadership on, and stands only if no other copy is elected.
  virtual void set_reluctant(bool /*reluctant*/) {}
  /// The thread has urgent use for its time. A leader then feeds only one follower at full speed, and a
  /// follower that no commit waits for catches up slowly.
  virtual void set_hurried(bool /*hurried*/) {}
  /// The thread leads a shard in another node's place. The other follower then makes a better heir.
  virtual void set_has_guest(bool /*has_guest*/) {}
  /// The thread is often kept waiting for a processor, so it would lead no better than a leader that is late.
  /// It still votes as usual, and stands at once if the leader's connection breaks.
  virtual void set_crowded(bool /*crowded*/) {}
  virtual void delay_handback(HandbackDelays /*delays*/) {}
  /// An operator says that its disk is current. It is ignored unless the copy waits for just that.
  virtual void vouch() {}
  /// The node is leaving: hand leadership to another copy if one can take it, and seek it no more.
  virtual void retire() = 0;
};

std::unique_ptr<Consensus> make_consensus(const Settings& settings, storage::Log& log, Send send,
                                          Duration now);

}  // namespace tw::replication
