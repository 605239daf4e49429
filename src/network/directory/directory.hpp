#pragma once

#include <map>
#include <memory>
#include <string>

#include "history/settings.hpp"
#include "model/name_table.hpp"
#include "protocol/directory.hpp"

namespace tw::directory {

/// Answers clients' questions from the plan. It does no I/O. Use it from one thread.
class Directory {
 public:
  /// `plan` outlives the directory. Node addresses are those of `plan.cluster`.
  explicit Directory(const Plan& plan);
  ~Directory();
  Directory(const Directory&) = delete;
  Directory& operator=(const Directory&) = delete;

  /// A bad question gets an Unknown. Exit gets Exiting, and acting on it is up to the caller.
  protocol::Answer answer(const protocol::Question& question);
  /// A name never gets other outputs, so these may come in any order. A shard refuses one that is removed.
  void add_subscribers(std::span<const history::SubscriberEdit> edits);
  /// Ports have these names too from now on.
  void add_claims(std::span<const TypeFacts> claims) { table_.add(claims); }

 private:
  struct Names;

  [[nodiscard]] protocol::Overview overview() const;
  protocol::Ports find_ports(const protocol::FindPorts& find);
  [[nodiscard]] protocol::Ports find_subscriber(const std::string& name) const;
  protocol::Federates find_federates(const std::string& pattern);
  std::vector<FederateId> select(std::string_view pattern);

  const Plan& plan_;
  NameTable table_{plan_};
  std::map<std::string, std::vector<history::SubscriberEdit::Output>> added_subscribers_;
  std::size_t may_step_over_ = 0;               // Keys that the ranges of this question may still pass by.
  std::optional<protocol::Overview> overview_;  // It takes a pass over every federate, and each client asks.
  std::unique_ptr<Names> names_;  // Built at the first question, since most nodes are never asked one.
};

}  // namespace tw::directory
