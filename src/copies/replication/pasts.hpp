#pragma once

// Terms and indices rank logs only within one history. A backup that has run elsewhere has another, and what
// shows it is its starts: each has a random number, which its own disk stores before any other learns it, and
// which a disk that takes that one's place inherits.

#include <functional>
#include <optional>

#include "replication/local.hpp"

namespace tw::replication {

/// Never zero.
std::uint64_t digest_of(const Starts& starts);

/// A disk whose log may be of another history than the others'.
struct Stranger {
  enum class Sign : std::uint8_t {
    unknown_to_both,  // It knows of starts of both others which their own disks lack.
    forked,           // It and `other` each lack a start of their own that is known elsewhere.
    forgotten,        // It is older than the others remember.
    ran_beside,       // It has run beside a disk of `other` that the present one is no older form of.
    old_but_ahead,    // It is from before starts were kept, and its log is ahead of all later ones.
  };
  CopyId copy = 0;
  Sign sign = Sign::unknown_to_both;
  CopyId other = 0;
};

/// What a disk shows of its history.
struct Traces {
  const Starts& starts;
  const Vouches& vouches;
  Position end;
  Position committed;
  Outline outline;
};

/// Nothing for a copy whose disk is not at hand.
using DiskTraces = std::array<std::optional<Traces>, max_copies>;

/// Judges the disk of `copy` by the others. `is_current` says of another copy that its disk cannot be old.
std::optional<Stranger> judge_disk(const DiskTraces& disks, CopyId copy,
                                   const std::function<bool(CopyId)>& is_current = {});

/// For two disks of three, where the third would have told an old disk from a fork.
std::optional<Stranger> judge_without_third(const DiskTraces& disks, CopyId copy);

/// What is wrong and the way out, for a person to read.
std::string describe(const Stranger& stranger, const std::function<std::string(CopyId)>& name_of);

/// What a starting copy has heard of the starts on each disk.
class Pasts {
 public:
  explicit Pasts(const Local& local) : local_(local) {}

  /// Returns false if the report leaves out starts that are no longer held here.
  bool note(CopyId from, const Report& report);
  /// Of the starts that are held for that peer, or zero.
  [[nodiscard]] std::uint64_t digest(CopyId peer) const { return peers_[peer].digest; }
  [[nodiscard]] const Starts& starts_on(CopyId copy) const;
  [[nodiscard]] bool has_heard_all() const;
  /// Nothing until all have been heard. A process that has joined is never one.
  [[nodiscard]] std::optional<Stranger> judge(CopyId copy) const;

 private:
  struct Past {
    Starts starts;
    Vouches vouches;
    Position end;
    Position committed;
    Outline outline;
    std::uint64_t digest = 0;
    Roster roster{};
    StartNumber joined_as = 0;
  };

  [[nodiscard]] Traces traces_on(CopyId copy) const;
  /// Whether `own` cannot be old, and so has no excuse for lacking a start that is on `other`'s disk.
  [[nodiscard]] bool is_current(CopyId own, CopyId other) const;

  const Local& local_;
  std::array<Past, max_copies> peers_;
};

}  // namespace tw::replication
