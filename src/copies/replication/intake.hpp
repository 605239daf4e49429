#pragma once

#include <map>

#include "replication/local.hpp"

namespace tw::replication {

/// What a copy says of itself in each acknowledgement.
struct Standing {
  bool counts = false;
  bool may_lead = false;
  bool can_lead = false;
  bool ready = false;
  bool cold = false;
  bool hurried = false;
  bool has_guest = false;
  Duration stamp{};
  Lapses lapses{};
};

/// Takes one feeder's stream into the log, in whatever order it comes, and acknowledges it.
class Intake {
 public:
  Intake(Local& local, CopyId from, Nonce pull) : local_(local), from_(from), pull_(pull) {}

  void on_append(const Append& append, ByteView body);
  /// Returns whether it sent an Ack.
  bool poll(Standing standing);

  [[nodiscard]] bool takes(CopyId from, Nonce pull) const { return from == from_ && pull == pull_; }
  [[nodiscard]] Nonce pull() const { return pull_; }
  /// A leader's log differs from what was committed here, which takes more than one old disk at once.
  [[nodiscard]] bool contradicted() const { return contradicted_; }

 private:
  struct Early {
    Append append;
    SharedBytes payload;
  };

  /// Returns false if the log does not reach the append yet, or cannot take it now.
  bool attach(const Append& append, const SharedBytes& payload);
  bool reach(const Append& append);
  bool store(const Append& append, const SharedBytes& payload);
  void note_difference_at(Index index);
  [[nodiscard]] bool may_drop_from(Index index, const Append& append) const;
  [[nodiscard]] bool holds(Position position) const;
  void keep_for_later(const Append& append, SharedBytes payload);
  void attach_early_ones();
  [[nodiscard]] bool wants_more() const;
  /// When to ask for what is missing, or `forever`.
  [[nodiscard]] Duration ask_again_at() const;
  [[nodiscard]] std::optional<Position> resend_after() const;

  Local& local_;
  CopyId from_;
  Nonce pull_;
  std::uint64_t pass_ = 0;
  std::optional<Index> received_;  // The two logs are known to be the same through here.
  bool contradicted_ = false;

  std::map<Index, Early> early_;
  std::size_t early_bytes_ = 0;
  Index sent_through_ = 0;  // The furthest that the feeder is known to have got.
  Index agrees_before_ = std::numeric_limits<Index>::max();  // Until `received_` is known: a bound on it.
  Duration progress_at_{};

  Ack last_ack_;
  Duration acked_at_ = long_ago;
  bool heard_since_ack_ = false;
};

}  // namespace tw::replication
