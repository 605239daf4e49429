#include "health/verdict.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "base/code_advice.hpp"
#include "base/text.hpp"
#include "health/fleet.hpp"
#include "health/limits.hpp"
#include "health/wording.hpp"
#include "operate/causes.hpp"
#include "operate/full_shard.hpp"
#include "operate/text.hpp"
#include "skew/text.hpp"

namespace tw::health {
namespace {

using operate::rough;
using protocol::ShardStatus;

struct Copy {
  ShardId shard = 0;
  NodeId node = 0;
};

/// Takes the copies one by one, and says once what several of them have in common.
class Judge {
 public:
  Judge(std::function<std::string(NodeId)> node_name, FederateName federate_name)
      : node_name_(std::move(node_name)), federate_name_(std::move(federate_name)) {}

  /// Troubles with the same kind and `subject` are one, in the words of the first.
  Trouble& add(const std::string& subject, Trouble trouble) {
    const auto [place, is_new] = places_.try_emplace({trouble.kind, subject}, troubles_.size());
    trouble.subject = subject;
    if (is_new) troubles_.push_back(std::move(trouble));
    return troubles_[place->second];
  }

  void add(Copy copy, const std::string& subject, Trouble trouble) {
    Trouble& kept = add(subject, std::move(trouble));
    kept.nodes.insert(copy.node);
    kept.shards.insert(copy.shard);
  }

  void add(Copy copy, Kind kind, const std::string& text, std::string advice, std::string federate = {}) {
    add(copy, text, {kind, text, std::move(advice), std::move(federate)});
  }

  /// A copy that does not count toward commits, or is not current.
  void add_lagging(Copy copy, const ShardStatus* status, const std::string& text) {
    const std::string node = node_name_(copy.node);
    if (status == nullptr) {
      add(copy, Kind::silent_worker, text, fmt::format("Read the log of {}. If it lasts, restart it.", node));
    } else if (status->role == "halted") {
      add(copy, Kind::halted, text,
          fmt::format("Read the log of {}. docs/faults.md says how to mend a halted copy.", node));
    } else {
      add(copy, Kind::copy_behind, text,
          "Restart no other node of that shard until it is current. If that lasts, look at its disk and its "
          "network.");
    }
  }

  void add_no_room(Copy copy, const ShardStatus& status, const std::string& it) {
    const std::string text = it + (status.disk_full ? " has a FULL DISK" : " is AT ITS QUOTA");
    if (status.serving && !status.disk_full) {
      const auto [because, advice] = operate::why_out_of_room(status);
      return add(copy, text, {Kind::no_room, fmt::format("{}, because {}", text, because), advice});
    }
    add(copy, Kind::no_room, text,
        "Make room on that disk, or end what keeps the shard's leader at its quota. Nothing saved is "
        "dropped.");
  }

  void add_copy(Copy copy, const ShardStatus& status) {
    const std::string node = node_name_(copy.node);
    const std::string it = fmt::format("the copy of shard {} on {}", copy.shard, node);
    if (client::lacks_room(status)) add_no_room(copy, status, it);
    if (!status.damage.empty()) {
      add(copy, Kind::damaged_log, fmt::format("{} has a DAMAGED LOG: {}", it, status.damage),
          fmt::format("Check the disk of {}. Restart no other node of that shard until this has passed.",
                      node));
    }
    if (status.doubted_from != 0) {
      add(copy, Kind::damaged_log,
          fmt::format("{} MAY HAVE LOST A SAVED WRITE at entry {}: it was torn or damaged on one disk, and "
                      "another was torn too or empty",
                      it, status.doubted_from),
          "A power cut tears only what was not yet confirmed, but damage looks the same. Check those disks, "
          "and compare what was sent just before the outage with the history. `tagwarden restart` ends this "
          "report.");
    }
    if (!status.incident_failure.empty()) {
      add(copy, Kind::damaged_log,
          fmt::format("{} has a FAILED INCIDENT LOG: {}", it, status.incident_failure),
          fmt::format("Check the disk of {}, and restart it unless it only lacked room. Replace no other "
                      "disk of that shard until then.",
                      node));
    }
    if (!status.black_box_failure.empty()) {
      add(copy, Kind::black_box, fmt::format("the BLACK BOX of {} {}", node, status.black_box_failure),
          fmt::format("Check its folder and disk on {}. No federate waits for it.", node));
    }
    if (const std::optional<CodeId>& code = status.code.lacking) {
      add(copy, Kind::code,
          fmt::format("{} LACKS THE CODE {}, and cannot lead the shards that need it", node,
                      code_name(*code)),
          how_to_supply(*code, node));
    }
    for (const protocol::DeviceFault& fault : status.standing.devices) {
      if (fault.text.empty()) continue;  // Its fail-safe has failed, but it has had a fresh command since.
      const std::string text = "DEVICE FAULT: " + fault.text;
      add(copy, text,
          {.kind = Kind::device,
           .text = text,
           .advice = fmt::format(
               "Look at that device, and make sure that it is safe. The log of {} has each failure.", node),
           .federate = fault.federate,
           .of_fail_safe = fault.of_fail_safe});
    }
    add_clock(copy, status.clock);
  }

  void add_leader(Copy copy, bool realtime, const ShardStatus& status) {
    for (const history::Quarantine& quarantine : status.quarantined) {
      const std::string name = federate_name_(copy.shard, quarantine.federate);
      add(copy, Kind::quarantine,
          fmt::format("QUARANTINED: {} at {}: {}", name, tw::to_text(quarantine.tag), quarantine.reason),
          operate::advise_on_quarantine(name), name);
    }
    for (const auto& [federate, module] : status.code.waiting) {
      const std::string name = federate_name_(copy.shard, federate);
      add(copy, code_name(module),
          {Kind::code,
           fmt::format("{} WAITS FOR THE MODULE {}, which {} lacks", name, code_name(module),
                       node_name_(copy.node)),
           operate::advise_on_lacking_module(name, module, node_name_(copy.node)), name});
    }
    if (const auto& cut = status.window_cut) {
      add(copy, std::to_string(copy.shard),
          {Kind::window_cut,
           fmt::format("the quota has CUT THE REPLAY WINDOW of shard {} from {} to {}", copy.shard,
                       tw::to_text(cut->wanted), rough(cut->held)),
           "Make room on its disks, raise retention.quota, or lower retention.replay_window to what fits."});
    }
    for (const protocol::Backlog& backlog : status.backlogs) add_allowance(copy, backlog);
    add_standstills(copy, realtime, status);
    for (const protocol::Overdue& overdue : status.standing.overdue) add_overdue(copy, overdue);
    add_budgets(copy, status);
    for (const protocol::InformedStanding& informed : status.standing.informed) add_informed(copy, informed);
    add_starved(copy, status.fleet);
  }

  /// Commands that leave on time may still arrive late, and only the vehicle can tell.
  void add_starved(Copy copy, const protocol::FleetStanding& fleet) {
    const auto worst = std::ranges::find_if(
        fleet.starved, [](const protocol::Post& post) { return is_starved(post.commands); });
    if (worst == fleet.starved.end()) return;
    add(copy, "",
        {Kind::starved,
         fmt::format("VEHICLES LACK FRESH COMMANDS: {} reports {}", worst->vehicle,
                     describe(worst->commands.value())),
         "`tagwarden fleet` names them all. Unless a budget is missed too, look at their radios, clocks and "
         "processors."});
  }

  void add_allowance(Copy copy, const protocol::Backlog& backlog) {
    const Allowance allowance = backlog.allowance;
    if (allowance.gaps || allowance.bytes == 0 || backlog.bytes < allowance.bytes / 2) return;
    const std::string reader = fmt::format("the {} {}{}", backlog.kind(), backlog.subscriber, backlog.sink);
    add(copy, reader,
        {Kind::no_room,
         fmt::format("{} has spent {} ITS ALLOWANCE in shard {}", reader,
                     backlog.bytes < allowance.bytes ? "OVER HALF OF" : "ALL OF", copy.shard),
         "Get it reading again, or raise its allowance. The shard pauses while that is spent, and drops "
         "nothing."});
  }

  void add_cut_off(Copy copy, ShardId sender) {
    add(copy, std::to_string(copy.shard),
        {Kind::cut_off,
         fmt::format("shard {} on {} is CUT OFF from shard {}, which it reads", copy.shard,
                     node_name_(copy.node), sender),
         "Mend the network between their leaders. Their logs say why a link is refused."});
  }

  void add_budgets(Copy copy, const ShardStatus& status) {
    for (const protocol::BudgetStanding& more : status.standing.budgets) {
      Seen<protocol::BudgetStanding>& seen = budgets_[more.id];
      protocol::BudgetStanding& sum = seen.sum;
      sum = {more.id,
             more.name,
             more.within,
             sum.owed + more.owed,
             sum.on_time + more.on_time,
             sum.overdue + more.overdue,
             sum.keeps_missing.empty() ? more.keeps_missing : sum.keeps_missing};
      if (!more.keeps_missing.empty()) seen.troubled.push_back(copy);
    }
  }

  Verdict verdict() && {
    // The longest wait is the likeliest to be the cause of the others.
    std::vector<Seen<protocol::Overdue>> overdue;
    overdue.reserve(overdue_.size());
    for (auto& [subject, seen] : overdue_) overdue.push_back(std::move(seen));
    std::ranges::stable_sort(overdue, std::greater{}, [](const auto& seen) {
      return std::pair{seen.sum.obstacle != protocol::Obstacle::input, seen.sum.behind};
    });
    Verdict verdict;
    for (const auto& seen : overdue) {
      add_seen(seen);
      verdict.overdue[seen.sum.federate_class] += seen.sum.count;
    }
    for (const auto& [id, seen] : budgets_) {
      add_seen(seen);
      verdict.budgets.push_back(seen.sum);
    }
    for (const auto& [name, seen] : blind_) add_seen(seen);
    for (const auto& [name, sum] : informed_) verdict.informed.push_back(sum);
    std::ranges::stable_sort(troubles_, {}, &Trouble::kind);
    verdict.troubles = std::move(troubles_);
    return verdict;
  }

 private:
  template <class Sum>
  struct Seen {
    Sum sum;
    std::vector<Copy> troubled;
    std::map<ShardId, protocol::Overdue> overdue;
  };

  template <class Sum>
  void add_seen(const Seen<Sum>& seen) {
    if (seen.troubled.empty()) return;
    const Trouble trouble = describe(seen.sum);
    add(trouble.text, trouble).overdue = seen.overdue;
    for (const Copy copy : seen.troubled) add(copy, trouble.text, trouble);
  }

  void add_clock(Copy copy, const protocol::ClockStatus& clock) {
    const std::string node = node_name_(copy.node);
    if (clock.far_off) {
      add(copy, Kind::clock, fmt::format("CLOCK FAR OFF: {} does no work until its clock is set right", node),
          "Set that clock right.");
    }
    for (const skew::PeerOffset& peer : clock.alarms) {
      add(copy, fmt::format("{} {}", copy.node, peer.node),
          {Kind::clock,
           fmt::format("CLOCK ALARM: {} is {} {}, past max_skew", node_name_(peer.node),
                       skew::to_text(peer.offset), node),
           "Synchronise the hosts' clocks, as with chrony."});
    }
  }

  /// What keeps a whole shard or port from working, although no event need be overdue.
  void add_standstills(Copy copy, bool realtime, const ShardStatus& status) {
    if (status.log_ahead > grace) {
      add(copy, "",
          {Kind::log_ahead,
           fmt::format("the LOG IS AHEAD OF THE CLOCK: shard {} has run tags {} past the time on {}",
                       copy.shard, rough(status.log_ahead), node_name_(copy.node)),
           "If the clock is behind, set it right. If it was ahead before, wait until that time has passed, "
           "or start every node with --ahead."});
    }
    if (const auto& port = status.port_ahead) {
      add(copy, Kind::port_ahead,
          fmt::format("PORT AHEAD: {} refuses every tag for the next {}", port->name, rough(port->by)),
          "Its client sent a tag or progress that far ahead. Mend the client's clock, and rename the port "
          "with "
          "`tagwarden change`.",
          port->name);
    }
    if (status.awaited_decider) {
      add(copy, "",
          {Kind::stopped,
           fmt::format("STOPPED: the timers of shard {} wait to hear from shard {}, which decides stops",
                       copy.shard, *status.awaited_decider),
           "Start the nodes of that shard, or mend the network to them."});
    } else if (status.stop && later_by(status.stop->time, grace) < status.now) {
      add(copy, "",
          {Kind::stopped,
           fmt::format("STOPPED: shard {} {} the stop tag {}, which was due {} ago", copy.shard,
                       status.lag > Duration{} ? "has work left before" : "stands at",
                       tw::to_text(*status.stop), rough(status.now - status.stop->time)),
           "Unless a stop is still under way, finish it with `tagwarden stop`, and start the nodes again."});
    }
    if (status.unreleased_for > patience_with_shard(realtime)) {
      add(copy, Kind::commits,
          fmt::format("shard {} CANNOT COMMIT: its work has waited for {}", copy.shard,
                      rough(status.unreleased_for)),
          "Look at the disks of its copies, and the network between them.");
    }
  }

  void add_informed(Copy copy, const protocol::InformedStanding& more) {
    const auto add_to = [&](protocol::InformedStanding& sum) {
      const bool is_worse = sum.worst.empty() || (more.keeps_blind && !sum.keeps_blind);
      sum = {more.federate_class, sum.decisions + more.decisions, sum.informed + more.informed,
             is_worse ? more.worst : sum.worst, sum.keeps_blind || more.keeps_blind};
    };
    add_to(informed_[more.federate_class]);
    if (!more.keeps_blind) return;
    add_to(blind_[more.federate_class].sum);
    blind_[more.federate_class].troubled.push_back(copy);
  }

  void add_overdue(Copy copy, const protocol::Overdue& more) {
    auto& [sum, troubled, by_shard] = overdue_[{more.federate_class, more.obstacle}];
    by_shard[copy.shard] = more;
    const std::uint32_t count = sum.count + more.count;
    if (sum.count == 0 || more.behind > sum.behind) sum = more;
    sum.count = count;
    troubled.push_back(copy);
  }

  std::function<std::string(NodeId)> node_name_;
  FederateName federate_name_;
  std::vector<Trouble> troubles_;
  std::map<std::pair<Kind, std::string>, std::size_t> places_;
  std::map<std::pair<std::string, protocol::Obstacle>, Seen<protocol::Overdue>> overdue_;
  std::map<std::uint32_t, Seen<protocol::BudgetStanding>> budgets_;
  std::map<std::string, protocol::InformedStanding> informed_;
  std::map<std::string, Seen<protocol::InformedStanding>> blind_;  // Only in the shards where it is.
};

void judge_leaderless(Judge& judge, const client::Survey& survey, ShardId id) {
  const operate::Cause cause = operate::why_leaderless(survey, id);
  const std::string text = fmt::format("shard {} has NO LEADER", id);
  bool counted = false;
  for (const client::CopyState& copy : survey.shards[id].copies) {
    judge.add({id, copy.node}, Kind::no_leader, text, cause.advice);
    if (counted || !copy.status || copy.status->standing.budgets.empty()) continue;
    judge.add_budgets({id, copy.node}, *copy.status);
    counted = true;
  }
}

void judge_shard(Judge& judge, const client::Survey& survey, ShardId id) {
  const client::ShardState& shard = survey.shards[id];
  for (const client::CopyState& copy : shard.copies) {
    const client::NodeState& node = survey.nodes[copy.node];
    if (node.failure) {
      judge.add({id, copy.node}, node.entry.name, {Kind::unreachable});
      continue;
    }
    if (const auto lagging = client::trouble_of(survey, id, copy))
      judge.add_lagging({id, copy.node}, copy.status ? &*copy.status : nullptr, *lagging);
    if (copy.status) judge.add_copy({id, copy.node}, *copy.status);
  }
  const client::CopyState* leader = shard.leader();
  if (leader == nullptr) return judge_leaderless(judge, survey, id);
  judge.add_leader({id, leader->node}, shard.realtime, *leader->status);
  for (const ShardId sender : leader->status->standing.cut_off) {
    if (sender < survey.shards.size() && survey.shards[sender].leader() != nullptr)
      judge.add_cut_off({id, leader->node}, sender);
  }
}

}  // namespace

std::string_view to_text(Kind kind) {
  constexpr std::array names{"unreachable",   "silent_worker", "halted",  "code",        "no_leader",
                             "quarantine",    "device",        "clock",   "log_ahead",   "port_ahead",
                             "stopped",       "no_room",       "commits", "cut_off",     "overdue",
                             "budget_missed", "uninformed",    "starved", "damaged_log", "copy_behind",
                             "window_cut",    "black_box"};
  static_assert(names.size() == static_cast<std::size_t>(Kind::black_box) + 1);
  return names.at(static_cast<std::size_t>(kind));
}

std::set<ShardId> Verdict::troubled_shards() const {
  std::set<ShardId> all;
  for (const Trouble& trouble : troubles) all.insert(trouble.shards.begin(), trouble.shards.end());
  return all;
}

Verdict judge(const client::Survey& survey, const FederateName& federate_name) {
  Judge judge{
      [&](NodeId node) { return node < survey.nodes.size() ? survey.nodes[node].entry.name : "a peer"; },
      federate_name};
  for (NodeId id = 0; id < survey.nodes.size(); ++id) {
    const client::NodeState& node = survey.nodes[id];
    if (!node.failure || node.is_gone) continue;
    judge.add(node.entry.name,
              {.kind = Kind::unreachable,
               .text = fmt::format("{} is UNREACHABLE: {}", node.entry.name, *node.failure),
               .advice = fmt::format("Start {} again, or mend its network.", node.entry.name),
               .nodes = {id}});
  }
  for (ShardId shard = 0; shard < survey.shards.size(); ++shard) judge_shard(judge, survey, shard);
  return std::move(judge).verdict();
}

Verdict judge_own(NodeId node, const std::vector<ShardSpec>& shards,
                  const std::map<ShardId, ShardStatus>& statuses) {
  Judge judge{[](NodeId id) { return fmt::format("node {}", id); },
              [&](ShardId id, std::uint32_t federate) {
                return std::ranges::find(shards, id, &ShardSpec::id)->federates.at(federate).name;
              }};
  for (const ShardSpec& shard : shards) {
    const Copy copy{shard.id, node};
    const std::string text = fmt::format("shard {}", shard.id);
    const auto found = statuses.find(shard.id);
    if (found == statuses.end()) {
      judge.add_lagging(copy, nullptr, text);
      continue;
    }
    const ShardStatus& status = found->second;
    if (!client::is_sound(status) || (status.serving && !status.behind.empty()))
      judge.add_lagging(copy, &status, text);
    judge.add_copy(copy, status);
    if (lacks_leader(status, node)) judge.add(copy, Kind::no_leader, text, "");
    if (!status.serving) continue;
    judge.add_leader(copy, shard.realtime, status);
    for (const ShardId sender : status.standing.cut_off) judge.add_cut_off(copy, sender);
  }
  return std::move(judge).verdict();
}

nlohmann::ordered_json troubles_json(const Verdict& verdict, const client::Survey& survey) {
  using Json = nlohmann::ordered_json;
  Json all = Json::array();
  for (const Trouble& trouble : verdict.troubles) {
    Json nodes = Json::array();
    for (const NodeId node : trouble.nodes) nodes.push_back(survey.nodes[node].entry.name);
    all.push_back({{"kind", to_text(trouble.kind)},
                   {"text", trouble.text},
                   {"advice", trouble.advice},
                   {"federate", trouble.federate.empty() ? Json() : Json(trouble.federate)},
                   {"nodes", std::move(nodes)},
                   {"shards", trouble.shards}});
  }
  return all;
}

}  // namespace tw::health
