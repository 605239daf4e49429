#pragma once

#include "replication/consensus.hpp"

namespace tw::replication {

/// Consensus for `copies = 1`: whatever is on this disk is committed.
class SoleCopy final : public Consensus {
 public:
  SoleCopy(const Settings& settings, storage::Log& log);

  void receive(CopyId from, ByteView message, Duration now) override;
  void suspect(CopyId /*copy*/, Duration /*now*/) override {}
  Duration poll(Duration now) override;

  [[nodiscard]] bool leading() const override { return status_.role == Role::leader; }
  [[nodiscard]] Term term() const override { return log_.ballot().term; }
  [[nodiscard]] std::optional<CopyId> leader() const override;
  [[nodiscard]] Index committed() const override { return committed_; }
  [[nodiscard]] Status status() const override { return status_; }

  [[nodiscard]] bool accepts_proposals() const override { return leading(); }
  Index propose(SharedBytes payload, Index needed_from) override;

  void set_ready_to_lead(bool /*ready*/) override {}
  void be_patient(Duration /*duration*/) override {}
  void retire() override {}

 private:
  storage::Log& log_;
  Status status_{Role::candidate, 0, "saving a new term"};
  Index committed_ = 0;
};

}  // namespace tw::replication
