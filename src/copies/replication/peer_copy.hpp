#pragma once

#include "replication/election.hpp"
#include "replication/intake.hpp"
#include "replication/pulls.hpp"
#include "replication/roles.hpp"
#include "replication/vouch_marks.hpp"

namespace tw::replication {

/// Consensus for one of two, three or five copies. It keeps the term and the role, and routes each message to
/// the part that deals with it.
class PeerCopy final : public Consensus {
 public:
  PeerCopy(const Settings& settings, storage::Log& log, Send send, Duration now);
  PeerCopy(const PeerCopy&) = delete;
  PeerCopy& operator=(const PeerCopy&) = delete;

  void receive(CopyId from, ByteView message, Duration now) override;
  void suspect(CopyId copy, Duration now) override;
  Duration poll(Duration now) override;
  bool catch_up(Duration now) override;
  void write_signs_of_life(const Send& send) const override;

  [[nodiscard]] bool leading() const override { return is<Leadership>(); }
  [[nodiscard]] Term term() const override { return local_.term(); }
  [[nodiscard]] std::optional<CopyId> leader() const override;
  [[nodiscard]] Index committed() const override { return local_.committed(); }
  [[nodiscard]] Status status() const override;
  [[nodiscard]] bool is_catching_up() const override { return end_of(local_.log()) < intake_goal_; }

  [[nodiscard]] Places places() const override {
    return is<Recovery>() ? as<Recovery>().heard() : local_.places();
  }
  void hear_of(const Places& places) override;
  void name_holder(CopyId copy, Holder holder) override {
    as<Leadership>().vacating().name_holder(copy, holder);
  }
  void evict(CopyId copy) override;

  [[nodiscard]] bool accepts_proposals() const override;
  [[nodiscard]] std::optional<std::uint64_t> followers_free_bytes() const override {
    return leading() ? as<Leadership>().followers_free_bytes() : std::nullopt;
  }
  Index propose(SharedBytes payload, Index needed_from) override;

  void set_ready_to_lead(bool ready) override { ready_ = ready; }
  void set_cold(bool cold) override { cold_ = cold; }
  [[nodiscard]] bool is_successor() const override { return successor_; }
  [[nodiscard]] bool is_heir() const override { return is<Voter>() && election_.is_heir(); }
  [[nodiscard]] bool stands_unopposed() const override { return election_.stands_unopposed(); }
  [[nodiscard]] TakeoverCause cause() const override { return election_.cause(); }
  void be_patient(Duration duration) override { election_.suspend_for(duration); }
  void set_hurried(bool hurried) override { hurried_ = hurried; }
  void set_crowded(bool crowded) override { local_.set_crowded(crowded); }
  void set_has_guest(bool has_guest) override { has_guest_ = has_guest; }
  void delay_handback(HandbackDelays delays) override { handback_delays_ = delays; }
  void set_reluctant(bool reluctant) override { reluctant_ = reluctant && !local_.settings().pinned; }
  void vouch() override;
  void retire() override { retiring_ = true; }

 private:
  struct Acquaintance {
    Nonce incarnation = 0;
    Nonce token = 0;
    std::optional<Hello> claiming;  // To be answered again once its claim is on disk.
    bool is_owed_census = false;
  };

  template <class Kind>
  [[nodiscard]] bool is() const {
    return std::holds_alternative<Kind>(role_);
  }
  template <class Kind>
  [[nodiscard]] Kind& as() {
    return std::get<Kind>(role_);
  }
  template <class Kind>
  [[nodiscard]] const Kind& as() const {
    return std::get<Kind>(role_);
  }

  // The transitions of roles.hpp.
  void begin_recovery();
  void finish_recovery();
  void begin_on_vouch();
  void finish_vouch();
  void resume();
  void resume_on_mark();
  void rejoin(Duration wait = {});
  void take_lead();
  void step_down();
  void halt(Halted why);
  void check_role() const;

  void on(CopyId from, const Append& append, ByteView body);
  void on(CopyId from, const Ack& ack);
  void on(CopyId from, const VoteRequest& request);
  void on(CopyId from, const VoteReply& reply);
  void on(CopyId from, const Hello& hello);
  void on(CopyId from, const Report& report);
  void on(CopyId from, const Pull& pull);
  void on(CopyId from, const Superseded& superseded);
  void on(CopyId from, const SignOfLife& sign);
  void on(CopyId from, const Vouched& vouched);
  void on(CopyId from, const Census& census);

  /// Until then its own may be of another history: it learns of no start, ends no process, and hears every
  /// report.
  [[nodiscard]] bool trusts_rosters() const;
  [[nodiscard]] bool is_shut_out(CopyId copy, StartNumber start) const;
  /// Whether that process has joined though its place is vacant.
  [[nodiscard]] bool skips_claim(CopyId copy, StartNumber start) const;
  void learn_of_start(CopyId copy, StartNumber start, std::optional<Time> started);
  void learn_of_places(const Places& places);
  /// Whether the holder that it hears is the one that its disk names.
  [[nodiscard]] bool is_named(CopyId copy) const;
  [[nodiscard]] bool takes_claim(CopyId from, const Hello& hello) const;
  void void_word_of(CopyId copy);
  void answer(CopyId to, const Hello& hello);
  void answer_once_saved();

  void join_as_before(Index doubted_from = 0);
  void drop_streams();
  void begin_step(Duration now);
  void adopt(Term term, CopyId vote = none);
  [[nodiscard]] bool shows_a_rival(CopyId from, const Report& report) const;
  void give_way(std::optional<Time> rival_started);
  void ask_for_places();
  void poll_as_follower();
  void poll_as_leader();
  [[nodiscard]] bool takes_entries() const;
  [[nodiscard]] Status status_of_role() const;
  [[nodiscard]] bool is_peer(CopyId copy) const;
  [[nodiscard]] bool eligible() const;
  [[nodiscard]] bool can_lead() const;

  Local local_;
  DiskState disk_;
  Lookout lookout_;
  Election election_{local_, lookout_};
  Pulls pulls_{local_};
  VouchMarks marks_{local_};
  CopyRole role_;
  std::optional<Intake> intake_;
  Position intake_goal_;  // It outlasts the intake, since an election brings the log no further.
  std::array<Acquaintance, max_copies> acquaintances_;
  StartTimes started_;
  std::array<bool, max_copies> missed_claim_{};  // That peer's place was vacant, and it has not joined since.
  /// Such a peer has a claim above this process's own, and the third copy is to say whether a rival made it.
  struct Doubt {
    StartNumber own_start;
    CopyId third;
  };
  std::optional<Doubt> doubt_;
  bool ready_ = false;
  bool cold_ = false;
  bool successor_ = false;
  bool retiring_ = false;
  bool reluctant_ = false;
  bool hurried_ = false;
  bool has_guest_ = false;
  HandbackDelays handback_delays_;
  Duration ask_for_places_at_ = forever;
  Duration others_turn_until_ = forever;  // For a reluctant copy that has no leader.
};

}  // namespace tw::replication
