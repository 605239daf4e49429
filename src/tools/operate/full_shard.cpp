#include "operate/full_shard.hpp"

#include <fmt/format.h>

#include <set>

#include "client/survey.hpp"

namespace tw::operate {
namespace {

/// A reader that keeps up is some tens of entries behind.
constexpr Index entries_of_a_laggard = 200;
constexpr Duration lasting_wait = std::chrono::seconds{1};
/// Of each kind.
constexpr std::size_t most_reasons_named = 3;

struct ReasonsForRoom {
  void add(std::string clause, std::string sentence) {
    clauses.push_back(std::move(clause));
    advice.push_back(std::move(sentence));
  }

  void add_reader(const protocol::Backlog& backlog) {
    const std::string reader = !backlog.sink.empty()        ? "the sink " + backlog.sink
                               : backlog.subscriber.empty() ? fmt::format("shard {}", backlog.receiver)
                                                            : "the durable subscriber " + backlog.subscriber;
    add(reader + " is far behind", fmt::format("Get {} reading again.", reader));
  }

  void add_own(const protocol::ShardStatus& status) {
    for (const protocol::Backlog& backlog : status.backlogs) {
      if (backlog.entries >= entries_of_a_laggard && clauses.size() < most_reasons_named) add_reader(backlog);
    }
    std::set<std::string> sources;
    for (const protocol::Wait& wait : status.waits) {
      if (wait.tag.time > status.now - lasting_wait || sources.size() == most_reasons_named) break;
      if (!sources.insert(wait.source).second) continue;
      add(fmt::format("{} waits for {}", wait.federate, wait.source),
          fmt::format("`tagwarden why '{}'` says how to end that wait.", wait.federate));
    }
    if (!status.quarantined.empty()) add("a federate is in quarantine", "Mend and release that federate.");
  }

  std::vector<std::string> clauses;
  std::vector<std::string> advice;
};

}  // namespace

LackOfRoom why_out_of_room(const protocol::ShardStatus& status) {
  ReasonsForRoom reasons;
  const auto spent = std::ranges::find_if(status.backlogs, [](const protocol::Backlog& backlog) {
    return !backlog.allowance.gaps && backlog.allowance.bytes > 0 && backlog.bytes >= backlog.allowance.bytes;
  });
  if (spent != status.backlogs.end()) {
    reasons.add_reader(*spent);
    reasons.advice.emplace_back("Or raise its allowance.");
  } else if (client::lacks_room(status)) {
    reasons.add_own(status);
    if (reasons.clauses.empty() && !status.backlogs.empty()) reasons.add_reader(status.backlogs.front());
    if (reasons.clauses.empty())
      reasons.clauses.emplace_back("its states and waiting messages take that much");
    reasons.advice.emplace_back("Make room if its disks are nearly full, or else raise retention.quota.");
  } else {
    reasons.add("a shard that it sends to is out of room, or it is making up overdue ticks",
                "`tagwarden status` says which shard is at its quota, and what that waits for.");
  }
  return {fmt::format("{}", fmt::join(reasons.clauses, ", and ")),
          fmt::format("{} Nothing saved is dropped.", fmt::join(reasons.advice, " "))};
}

bool has_reader_far_behind(const protocol::ShardStatus& status) {
  return !status.backlogs.empty() && status.backlogs.front().entries >= entries_of_a_laggard;
}

}  // namespace tw::operate
