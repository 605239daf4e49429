#include "health/harm.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <map>

#include "health/limits.hpp"

namespace tw::health {
namespace {

using protocol::Obstacle;

/// Others may have to wait for the shards that have such a trouble.
bool spreads(Kind kind) {
  constexpr std::array kinds{Kind::no_leader,  Kind::quarantine, Kind::device,       Kind::log_ahead,
                             Kind::port_ahead, Kind::stopped,    Kind::no_room,      Kind::commits,
                             Kind::cut_off,    Kind::overdue,    Kind::budget_missed};
  return std::ranges::count(kinds, kind) > 0;
}

bool is_wait(Obstacle obstacle) {
  return obstacle == Obstacle::input || obstacle == Obstacle::lease || obstacle == Obstacle::quota;
}

/// Whether two troubles of one kind, in one shard, are the same. Leaders move, so their nodes do not count.
bool is_same(const Trouble& earlier, const Trouble& trouble) {
  switch (trouble.kind) {
    case Kind::device:
      return earlier.federate == trouble.federate && (earlier.of_fail_safe || !trouble.of_fail_safe);
    case Kind::quarantine:
    case Kind::port_ahead:
      return earlier.federate == trouble.federate;
    case Kind::unreachable:
    case Kind::silent_worker:
    case Kind::halted:
    case Kind::damaged_log:
    case Kind::copy_behind:
      return earlier.nodes == trouble.nodes;
    case Kind::clock:
      return earlier.subject == trouble.subject;
    default:
      return true;
  }
}

/// What the troubles from before a restart account for.
class Excuses {
 public:
  Excuses(const Verdict& before, const Verdict& now, const std::vector<client::ShardState>& shards)
      : before_(before), now_(now), shards_(shards) {
    for (const Trouble& trouble : now.troubles) {
      if (!spreads(trouble.kind)) continue;
      for (const ShardId shard : trouble.shards) {
        if (was_there(trouble, shard)) held_.insert(shard);
      }
    }
    // A shard that is held keeps its senders' logs from being trimmed, and a full one holds its own readers.
    for (std::size_t known = 0; std::exchange(known, held_.size()) < held_.size();) {
      hold_readers();
      for (const Trouble& trouble : now.troubles) {
        if (trouble.kind == Kind::no_room && cover(trouble))
          held_.insert(trouble.shards.begin(), trouble.shards.end());
      }
    }
  }

  [[nodiscard]] bool cover(const Trouble& trouble) const {
    if (trouble.shards.empty()) return was_there(trouble, none);
    return std::ranges::all_of(trouble.shards, [&](ShardId shard) {
      return was_there(trouble, shard) || is_effect(trouble, shard);
    });
  }

 private:
  [[nodiscard]] bool was_there(const Trouble& trouble, ShardId shard) const {
    if (trouble.kind == Kind::overdue) return were_overdue(trouble.overdue.at(shard), shard);
    return std::ranges::any_of(before_.troubles, [&](const Trouble& earlier) {
      return earlier.kind == trouble.kind && (shard == none || earlier.shards.contains(shard)) &&
             is_same(earlier, trouble);
    });
  }

  /// A leader names only one of a class, so the rest go by their number. That of those that are merely slow
  /// goes up and down.
  [[nodiscard]] bool were_overdue(const protocol::Overdue& now, ShardId shard) const {
    if (!is_wait(now.obstacle) && now.obstacle != Obstacle::busy && !were_unserved(now.sinks, shard))
      return false;
    std::uint32_t count = 0;
    bool was_faulty = false;
    for (const Trouble& earlier : before_.troubles) {
      was_faulty = was_faulty || (earlier.kind == Kind::device && earlier.federate == now.federate);
      const auto found = earlier.overdue.find(shard);
      if (found == earlier.overdue.end() || found->second.federate_class != now.federate_class) continue;
      const protocol::Overdue& then = found->second;
      if (then.obstacle != now.obstacle) {
        count += then.count - count_remaining(then, shard);  // Only those can have met another obstacle.
      } else if (now.obstacle == Obstacle::busy || is_wait(now.obstacle)) {
        return true;
      } else {
        count += then.count;
      }
    }
    return now.count <= std::max(count, was_faulty ? 1U : 0U);
  }

  /// Numbers cannot tell this, since a sink that is cured leaves room for another.
  [[nodiscard]] bool were_unserved(const std::vector<std::string>& sinks, ShardId shard) const {
    std::set<std::string_view> unserved;
    for (const Trouble& earlier : before_.troubles) {
      if (earlier.kind == Kind::device) unserved.insert(earlier.federate);
      if (const auto found = earlier.overdue.find(shard); found != earlier.overdue.end())
        unserved.insert(found->second.sinks.begin(), found->second.sinks.end());
    }
    return std::ranges::all_of(sinks, [&](const std::string& sink) { return unserved.contains(sink); });
  }

  /// How many of those are still behind for the same reason.
  [[nodiscard]] std::uint32_t count_remaining(const protocol::Overdue& then, ShardId shard) const {
    for (const Trouble& trouble : now_.troubles) {
      const auto found = trouble.overdue.find(shard);
      if (found != trouble.overdue.end() && found->second.federate_class == then.federate_class &&
          found->second.obstacle == then.obstacle)
        return std::min(then.count, found->second.count);
    }
    return 0;
  }

  [[nodiscard]] bool is_effect(const Trouble& trouble, ShardId shard) const {
    if (trouble.kind == Kind::no_room || trouble.kind == Kind::window_cut) {
      return std::ranges::any_of(held_, [&](ShardId held) {
        return held == shard ||
               (held < shards_.size() && std::ranges::count(shards_[held].senders, shard) > 0);
      });
    }
    return held_.contains(shard) &&
           (trouble.kind == Kind::budget_missed || trouble.kind == Kind::uninformed ||
            (trouble.kind == Kind::overdue && is_wait(trouble.overdue.at(shard).obstacle)));
  }

  void hold_readers() {
    for (ShardId reader = 0; reader < shards_.size(); ++reader) {
      if (std::ranges::any_of(shards_[reader].senders,
                              [&](ShardId sender) { return held_.contains(sender); }))
        held_.insert(reader);
    }
  }

  const Verdict& before_;
  const Verdict& now_;
  const std::vector<client::ShardState>& shards_;
  std::set<ShardId> held_;  // By an earlier trouble that has not ended.
};

std::span<const std::uint32_t> failing_sinks(const client::ShardState& shard) {
  if (shard.leader() == nullptr) return {};
  return shard.leader()->status->failing_sinks;
}

/// The sinks whose fail-safe failed at its last call, each with whether that is still a trouble.
std::map<std::string, bool> failed_fail_safes(const client::ShardState& shard) {
  std::map<std::string, bool> sinks;
  for (const client::CopyState& copy : shard.copies) {
    if (!copy.status) continue;
    for (const protocol::DeviceFault& fault : copy.status->standing.devices) {
      if (fault.of_fail_safe) sinks[fault.federate] = !fault.text.empty();
    }
  }
  return sinks;
}

void add_failed_fail_safes(const client::ShardState& before, const client::ShardState& now,
                           operate::Objections& harm) {
  const std::map<std::string, bool> earlier = failed_fail_safes(before);
  for (const auto& [sink, is_trouble] : failed_fail_safes(now)) {
    if (is_trouble || earlier.contains(sink)) continue;
    harm.passing.push_back(
        fmt::format("the fail-safe of {} failed at its last call; see its node's log", sink));
    break;
  }
}

/// With the same code, one fault of a device may well bring another. Other code gets no such excuse.
void add_faults_of_new_code(const client::ShardState& before, const client::ShardState& now,
                            operate::Objections& harm) {
  for (const client::CopyState& copy : now.copies) {
    const client::CopyState* then = before.copy_on(copy.node);
    if (!copy.status || then == nullptr || !then->status ||
        copy.status->code.devices == then->status->code.devices)
      continue;
    for (const protocol::DeviceFault& fault : copy.status->standing.devices) {
      const auto accounts_for_it = [&](const protocol::DeviceFault& earlier) {
        return earlier.federate == fault.federate && !earlier.text.empty() &&
               (earlier.of_fail_safe || !fault.of_fail_safe);
      };
      if (std::ranges::any_of(then->status->standing.devices, accounts_for_it)) continue;
      harm.passing.push_back(fmt::format("{}{} has failed with the new code; see its node's log",
                                         fault.of_fail_safe ? "the fail-safe of " : "", fault.federate));
      return;
    }
  }
}

/// Sound federates wait for a moment all the time, so it must have been long `then`, and be for the same
/// tags.
bool is_earlier_wait(const protocol::Overdue& wait, Time now, const protocol::ShardStatus& then) {
  // `behind` is as old as the leader's last review.
  return now - wait.behind <= then.now + grace &&
         std::ranges::any_of(then.standing.starving, [&](const protocol::Overdue& earlier) {
           return earlier.behind > grace && earlier.federate_class == wait.federate_class &&
                  earlier.source == wait.source;
         });
}

bool was_silent(const std::string& source, const client::Survey& before) {
  const auto is_its_post = [&](const protocol::Post& post) {
    return post.away_for > grace && source.starts_with(post.name + ".");
  };
  return std::ranges::any_of(before.shards, [&](const client::ShardState& shard) {
    const client::CopyState* leader = shard.leader();
    return leader != nullptr && std::ranges::any_of(leader->status->fleet.silent, is_its_post);
  });
}

}  // namespace

Verdict judge_before_restart(client::Survey survey, const FederateName& federate_name) {
  for (client::ShardState& shard : survey.shards) {
    for (client::CopyState& copy : shard.copies) {
      if (!copy.status) continue;
      protocol::Standing& standing = copy.status->standing;
      std::ranges::copy_if(
          standing.starving, std::back_inserter(standing.overdue),
          [](const protocol::Overdue& each) { return each.obstacle == Obstacle::no_command; });
    }
  }
  Verdict verdict = judge(survey, federate_name);
  for (ShardId shard = 0; shard < survey.shards.size(); ++shard) {
    for (const std::uint32_t sink : failing_sinks(survey.shards[shard])) {
      Trouble& fault = verdict.troubles.emplace_back();
      fault.kind = Kind::device;
      fault.federate = federate_name(shard, sink);
      fault.shards = {shard};
    }
  }
  return verdict;
}

Verdict with_earlier_waits(Verdict verdict, const client::Survey& before, const client::Survey& now) {
  for (ShardId shard = 0; shard < now.shards.size(); ++shard) {
    const client::CopyState* then = before.shards.at(shard).leader();
    const client::CopyState* leader = now.shards[shard].leader();
    if (then == nullptr || leader == nullptr) continue;
    for (const protocol::Overdue& wait : leader->status->standing.overdue) {
      if (wait.obstacle == Obstacle::input &&
          (is_earlier_wait(wait, leader->status->now, *then->status) || was_silent(wait.source, before)))
        verdict.troubles.push_back({.kind = Kind::overdue, .shards = {shard}, .overdue = {{shard, wait}}});
    }
  }
  return verdict;
}

operate::Objections harm_since(const Verdict& before, const Verdict& now,
                               const std::vector<client::ShardState>& shards) {
  const Excuses excuses{before, now, shards};
  operate::Objections harm;
  for (const Trouble& trouble : now.troubles) {
    // Nothing waits for a black box. And in a large fleet, some vehicle is always entering a dead spot.
    if (trouble.kind == Kind::black_box || trouble.kind == Kind::starved || excuses.cover(trouble)) continue;
    const bool lasts = trouble.kind == Kind::quarantine || trouble.kind == Kind::halted;
    (lasts ? harm.lasting : harm.passing).push_back(trouble.text);
  }
  return harm;
}

void add_failing_sinks(const client::Survey& before, const Verdict& verdict_before, const client::Survey& now,
                       const FederateName& federate_name, operate::Objections& harm) {
  for (ShardId shard = 0; shard < now.shards.size(); ++shard) {
    add_failed_fail_safes(before.shards.at(shard), now.shards[shard], harm);
    add_faults_of_new_code(before.shards.at(shard), now.shards[shard], harm);
    const std::span<const std::uint32_t> earlier = failing_sinks(before.shards.at(shard));
    for (const std::uint32_t sink : failing_sinks(now.shards[shard])) {
      if (std::ranges::binary_search(earlier, sink)) continue;
      const std::string name = federate_name(shard, sink);
      const auto was_faulty = [&](const Trouble& trouble) {
        return trouble.kind == Kind::device && trouble.federate == name;
      };
      if (std::ranges::any_of(verdict_before.troubles, was_faulty)) continue;
      harm.passing.push_back(fmt::format("the sink {0} has begun to fail; see `tagwarden why {0}`", name));
      break;
    }
  }
}

}  // namespace tw::health
