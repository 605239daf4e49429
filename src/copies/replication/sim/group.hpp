#pragma once

#include <array>
#include <map>
#include <random>
#include <vector>

#include "replication/boot_mark.hpp"
#include "replication/messages.hpp"
#include "replication/sim/checker.hpp"
#include "replication/sim/memory_log.hpp"

namespace tw::replication::sim {

inline constexpr Duration heartbeat = std::chrono::milliseconds{10};
inline constexpr Duration election_timeout = std::chrono::milliseconds{50};

struct Shape {
  std::uint32_t copies = 3;
  bool pinned = false;
  std::uint64_t seed = 1;
  bool fails_over_quickly = false;
  bool is_bench = false;  // It may run on any mix of disks, so nothing is checked.
  Duration vacate_after = Settings{}.vacate_after;
  Duration heir_wait{};
  CopyId never_leads = none;
};

struct Weather {
  Duration least_delay{};
  Duration most_delay{};
  double loss = 0;
  double doubling = 0;
  double straying = 0;  // The chance that a message takes several election timeouts.
  Duration per_byte{};  // Of an entry. What is sent after it waits for it, except signs of life.
};

/// One copy with its disk, and an owner that proposes, trims and thins as a shard would.
struct Member {
  Holder holder{};
  MemoryLog log;
  std::unique_ptr<BootMark> mark = std::make_unique<BootMark>();  // In its host's memory.
  std::unique_ptr<Consensus> consensus;                           // Null while the copy is down.
  bool paused = false;
  bool disk_stuck = false;
  bool is_from_bench = false;  // So what its log has trimmed need not have been committed here.
  Duration delay{};            // Of all that it sends.
  Duration sync_time{};
  Duration next_sync{};
  Duration wake_at{};
  Term proposed_in = 0;
};

/// A shard's copies on a simulated network, checked after every step. A violation throws Error.
class Group {
 public:
  /// Nothing runs until it is started.
  explicit Group(Shape shape = {});

  void start(CopyId copy, Origin origin);
  void start_all(Origin origin);
  /// Only the process ends. Writes that had not reached the disk are lost.
  void crash(CopyId copy);
  /// The boot mark is lost too.
  void power_off(CopyId copy);
  /// Starts the copy again on that disk, after a loss of power.
  void restart(CopyId copy, Origin origin, MemoryLog::Image disk);
  void restart(CopyId copy, Origin origin = Origin::restarted);
  /// What a host that is frozen and out of reach holds.
  struct Process {
    Member member;
    Checker::Life life;
  };
  /// Puts another process in that copy's place, and this one aside.
  void swap_process(CopyId copy, Process& other);
  /// Tells the others that their connections to `copy` broke.
  void suspect(CopyId copy);

  void cut(CopyId from, CopyId to) { cut_[from][to] = true; }
  void isolate(CopyId copy);
  void heal() { cut_ = {}; }

  /// Advances a millisecond.
  void step();
  void run(Duration time);
  /// Returns whether `done` came true within `limit`.
  bool run_until(const std::function<bool()>& done, Duration limit = std::chrono::seconds{5});

  Member& member(CopyId copy) { return members_[copy]; }
  Consensus& operator[](CopyId copy) { return *members_[copy].consensus; }
  [[nodiscard]] const Shape& shape() const { return shape_; }
  [[nodiscard]] Duration now() const { return now_; }
  /// The running leader of the latest term.
  [[nodiscard]] std::optional<CopyId> leader() const;
  [[nodiscard]] Index committed() const { return checker_.committed(); }

  /// Whether that disk would keep all that is committed through a power loss.
  [[nodiscard]] bool covers(const MemoryLog::Image& disk) const { return checker_.covered_by(disk); }
  [[nodiscard]] int safe_disks() const;

  Weather weather;
  std::uint32_t proposals_per_step = 1;
  std::size_t payload_bytes = 16;
  /// How many committed entries the owners need. By default they need all, and never trim.
  std::optional<Index> needed_entries;
  bool trims = true;
  /// Sees each message as it is sent. It is lost unless this returns true.
  std::function<bool(CopyId from, CopyId to, const Message&)> filter;
  /// Called just before a copy's log is set aside at its own request.
  std::function<void(CopyId)> on_refill = [](CopyId) {};

 private:
  struct Packet {
    CopyId from;
    Bytes bytes;
    Holder sender;
    Holder receiver;
    Places places;  // Those on the sender's disk.
  };

  void transmit(CopyId from, CopyId to, ByteView head, const SharedBytes& body);
  bool chance(double probability);
  void check(CopyId copy);
  bool admits(CopyId to, const Packet& packet);
  void spread_places();
  bool deliver(CopyId to);
  bool propose(Member& member);
  void tidy(Member& member) const;
  void step(CopyId copy);

  Shape shape_;
  std::mt19937_64 random_;
  Duration now_{};
  std::array<Member, max_copies> members_;
  std::array<std::multimap<Duration, Packet>, max_copies> inboxes_;
  std::array<std::array<bool, max_copies>, max_copies> cut_{};
  std::array<std::array<Duration, max_copies>, max_copies> busy_until_{};
  std::uint64_t proposals_ = shape_.is_bench ? shape_.seed << 32U : 0;
  Checker checker_;
};

}  // namespace tw::replication::sim
