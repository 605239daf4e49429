#pragma once

// The restart rule. A copy cannot tell an old disk from a current one, so it may have forgotten entries that
// it acknowledged and votes that it gave. Each of those is also known to one of the others, but not to a
// particular one, so it must hear from both before it takes part again.
//
// Asking each once is not enough. An acknowledgement from before the restart may still complete a commit
// after one peer has answered, and the leader may lose that entry in a crash before it answers in turn, which
// leaves a committed entry on one disk. Nor need the process before this one be dead: its host may only
// have been cut off, and then replaced. So a start has three steps, each with both peers:
//
// 1. Ask for their rosters, and see which logs count (witness.hpp).
// 2. Store a start number above all that they know of, and claim it. They store it, void what they were told,
//    and take nothing more from a lower number.
// 3. Become the log's writer, ask where it must reach, and catch up.
//
// A peer whose place is vacant is left out of all three (vacancy.hpp). If one is silent before that, a copy
// whose host can tell that its disk is current goes on under its last start instead (boot_mark.hpp).
//
// Of five copies, any three others will do, since they meet every majority and only one disk is old. A disk
// that is empty or does not count is no answer. An empty one may be the second that is lost, so it needs
// three others that have joined, or else all four. Its claim skips far ahead, and any disk that had the place
// before it then counts as empty too. tests/spin/members.pml is the model.
//
// A new federation takes the same steps, so no two copies can found a shard that the third already has.

#include <array>

#include "replication/local.hpp"

namespace tw::replication {

class Recovery {
 public:
  /// It asks nothing until `wait` has passed.
  Recovery(Local& local, DiskState disk, Duration wait = {});

  /// Call first for each report. Returns false if it is void, such as for another incarnation.
  [[nodiscard]] bool accepts(CopyId from, const Report& report) const;
  /// The caller adopts its term.
  void on_report(CopyId from, const Report& report);
  /// A peer has started again. What its earlier process said is void, and the new one must take the claim.
  void start_over();
  /// If they name another holder for a peer, it starts over with that one.
  void hear_of(const Places& places);
  void poll();

  /// The latest of its own places and all that it has heard of.
  [[nodiscard]] const Places& heard() const { return heard_; }
  /// It found its place vacant, so nothing committed rests on its disk, however empty that is.
  [[nodiscard]] bool is_newcomer() const { return is_newcomer_; }
  /// Its disk is empty, does not count, or is from before its own place was given up.
  [[nodiscard]] bool is_known_to_be_old() const;
  /// Its disk was empty, or has turned out to be as good as that.
  [[nodiscard]] bool is_blank() const { return disk_ == DiskState::blank; }
  /// Whether most disks are empty, this one among them and that peer's aside.
  [[nodiscard]] bool has_only_log(CopyId peer) const;

  /// The copy may now vote and count toward commits.
  [[nodiscard]] bool is_done() const { return stage_ == Stage::joining && local_.log().settled(); }
  /// It waits in vain for one peer, and its boot mark lets it go on under its last start.
  [[nodiscard]] bool may_resume() const;
  /// It waits to hear from a peer, and an operator's word would spare it that.
  [[nodiscard]] bool awaits_vouch() const;
  /// Whether that peer is not asked to store the claim, since its place is vacant.
  [[nodiscard]] bool leaves_out(CopyId peer) const { return std::ranges::count(needed_, peer) == 0; }
  /// Until it has, its own disk may be of another history.
  [[nodiscard]] bool has_claimed() const { return stage_ >= Stage::claiming; }
  [[nodiscard]] bool counts(CopyId copy) const {
    return verdicts_ && (*verdicts_)[copy] == LogVerdict::counts;
  }
  [[nodiscard]] bool is_writer() const { return stage_ >= Stage::catching_up; }
  /// Whether the log is known to fall short of another.
  [[nodiscard]] bool needs_entries() const;
  [[nodiscard]] Status status() const;

 private:
  /// The furthest that it has come. A claim may have to be made again, but the log stays this process's.
  enum class Stage : std::uint8_t {
    asking,
    claiming,
    catching_up,
    joining,  // Only the ballot remains to be synced.
  };

  struct Peer {
    std::optional<Report> latest;
    Duration answered_at = long_ago;
    /// The least end reported after the claim. Each covers all that this copy helped to commit, and
    /// the least stays within reach when the peer moves on or loses an unsynced tail.
    std::optional<Position> least_end;
  };

  /// What a peer's last report that had any starts said of them.
  struct HeldStarts {
    Starts starts;
    std::uint64_t digest = 0;
  };

  void ask();
  void next_round();
  /// Whether the others have gone on without this place, after a run in it that was not on this disk. If
  /// the vouch is true they are of another history, and would overwrite the log.
  [[nodiscard]] bool is_vouch_disputed() const;
  /// Whether that copy's log may have entries that the other two know nothing of.
  [[nodiscard]] bool disputes_its_vacancy(Disks disks, CopyId vacant) const;
  void judge();
  void forget_fruitless_hearsay();
  void give_verdicts(const Disks& disks);
  void excuse(std::optional<CopyId> peer);
  /// Of five copies.
  void choose_peers(const Disks& disks);
  /// Of five copies: an empty disk has claimed that copy's place since its own disk last had it.
  [[nodiscard]] bool was_replaced(CopyId copy) const;
  /// Whether that peer may be one of only three.
  [[nodiscard]] bool is_sound(CopyId peer) const;
  void rely_on(const Local::Peers& needed);
  /// By a peer that has joined. A claim that it lacks has never counted, whichever other disk has it.
  [[nodiscard]] std::optional<CopyId> surely_vacant() const;
  /// Failing that, by every disk that has answered, whether or not it counts.
  [[nodiscard]] std::optional<CopyId> seemingly_vacant() const;
  /// The latest places on the disks that count.
  [[nodiscard]] Places trusted_places() const;
  /// Whether the latest account of that place is on a disk that counts.
  [[nodiscard]] bool is_trusted(CopyId copy) const;
  /// Whether that peer or this copy is sure to know if a vacancy has ended. A new holder's empty disk does
  /// not, and the other may be old. Nor do two duplicates, whose vacancy may be from a trial.
  [[nodiscard]] bool could_warn(CopyId partner) const;
  /// It has asked the right holders. Their disks name this one, unless it has had the place before.
  [[nodiscard]] bool is_in_its_place() const;
  [[nodiscard]] bool finds_its_place_vacant() const;
  [[nodiscard]] bool is_outbid_at(CopyId peer) const;
  void pursue_claim();
  void claim_above(StartNumber highest);
  void begin_catching_up();
  [[nodiscard]] bool may_have_lost_a_write() const;
  void begin_joining();
  [[nodiscard]] bool answered(CopyId peer, std::uint64_t round) const;
  [[nodiscard]] std::optional<Position> target() const;
  [[nodiscard]] bool has_history() const;
  [[nodiscard]] bool empty(DiskState disk) const;
  [[nodiscard]] bool too_many_empty() const;
  [[nodiscard]] StampPlaces stamps_wanted() const;
  /// For each peer whose log counts: up to `most` of its last writers, and the start that will be the next.
  [[nodiscard]] Starts writers_that_count(std::size_t most) const;
  /// The starts of that copy that two other disks know. One alone may have heard of some elsewhere.
  [[nodiscard]] std::vector<StartNumber> earlier_writers(CopyId copy) const;
  [[nodiscard]] bool has_stored_claim(CopyId peer) const;
  [[nodiscard]] bool can_be_spared() const;
  [[nodiscard]] bool caught_up() const;
  /// Whether it would have to even if it were vouched for.
  [[nodiscard]] bool must_claim() const;
  /// Its boot mark, or a peer, shows that this copy has got further than its disk.
  [[nodiscard]] bool is_outdated() const;

  Local& local_;
  DiskState disk_;
  Duration began_ = local_.now();
  Duration asks_from_;
  Duration first_answer_at_ = forever;
  Stage stage_ = Stage::asking;
  Hello hello_;  // It has the claim once that is on disk.
  Places heard_ = local_.places();
  Local::Peers needed_ = local_.peers();  // All but one that it can do without.
  Duration heard_at_{};                   // Of another holder.
  bool is_newcomer_ = false;
  Duration asked_at_ = long_ago;
  std::uint64_t first_round_ = 1;          // Earlier answers are void.
  std::uint64_t claim_round_ = 0;          // The first after its last claim.
  std::optional<std::uint64_t> shut_out_;  // The first round after both peers had stored the claim.
  std::array<Peer, max_copies> peers_;
  std::array<Nonce, max_copies> tokens_{};
  std::uint32_t rounds_with_too_many_empty_ = 0;
  std::array<HeldStarts, max_copies> held_;
  std::optional<std::array<LogVerdict, max_copies>> verdicts_;  // Once all have been heard.
  std::optional<std::string> refusal_;
  std::uint32_t rounds_with_a_refusal_ = 0;
  std::array<bool, max_copies> was_refused_{};  // Stamps may yet show that such a log adds nothing.
};

}  // namespace tw::replication
