#include "operate/causes.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/code_advice.hpp"
#include "base/text.hpp"
#include "operate/full_shard.hpp"
#include "operate/text.hpp"
#include "protocol/silence.hpp"

namespace tw::operate {
namespace {

using protocol::Hold;

constexpr const char* lighten =
    "Look for a slow reaction or a starved host. Between a stop and a start, give the node more threads or "
    "less work.";

/// Work waits this long only when the disks or the network are at fault.
bool is_stuck_at_commits(const protocol::ShardStatus& shard) {
  return shard.unreleased_for > std::chrono::seconds{1};
}

std::string describe_copies(const client::Survey& survey, const client::ShardState& shard) {
  std::vector<std::string> parts;
  for (const client::CopyState& copy : shard.copies) {
    const std::string& name = survey.nodes[copy.node].entry.name;
    if (!copy.status) {
      parts.push_back(fmt::format("{} is unreachable ({})", name, copy.failure));
    } else if (copy.status->detail.empty()) {
      parts.push_back(fmt::format("{} is {}", name, copy.status->role));
    } else {
      parts.push_back(fmt::format("{} is {} ({})", name, copy.status->role, copy.status->detail));
    }
  }
  return fmt::format("{}", fmt::join(parts, "; "));
}

Cause at_quota(const Sighting& seen) {
  const auto [because, advice] = why_out_of_room(seen.shard);
  const std::string held =
      client::lacks_room(seen.shard) ? "at its quota of " + rough_size(seen.shard.quota_bytes) : "back";
  return {"quota", fmt::format("shard {} is held {}, because {}", seen.shard_id, held, because), advice,
          seen.node};
}

/// A shard that is short of room still takes what its oldest tag needs, unless it stands for a reader.
bool refuses_client(const Sighting& seen) {
  const protocol::ShardStatus& shard = seen.shard;
  const bool full = client::lacks_room(shard);
  if (!full && shard.hold != Hold::quota) return false;
  const bool awaited = shard.lag > Duration{} && seen.federate.floor.time <= shard.now - shard.lag;
  return !awaited || (full && has_reader_far_behind(shard));
}

Cause cannot_commit(const Sighting& seen) {
  return {"commits",
          fmt::format("shard {} has {} that it cannot commit, the oldest for {}{}{}", seen.shard_id,
                      rough_size(seen.shard.uncommitted_bytes), rough(seen.shard.unreleased_for),
                      seen.shard.detail.empty() ? "" : ": ", seen.shard.detail),
          "Look at the disks of its copies, which `tagwarden status` lists, and the network between them.",
          seen.node};
}

Cause awaited_client(const Sighting& seen) {
  const protocol::FederateStatus& port = seen.federate;
  const std::string state =
      port.floor == Tag{} ? std::string{"has never been heard from"}
                          : fmt::format("has declared progress only to {}, which is {} behind the clock",
                                        to_text(port.floor), rough(seen.shard.now - port.floor.time));
  const std::string text = fmt::format("the client of {}{} {}", port.name,
                                       port.holder.empty() ? "" : ", " + port.holder + ",", state);
  if (port.floor != Tag{} && seen.shard.now - port.floor.time <= protocol::silent_after) {
    return {"quiet_client", text,
            "Nothing, if so short a wait does no harm. Otherwise have that client declare progress more "
            "often, and check its clock."};
  }
  return {"silent_client", text,
          fmt::format("Start or mend that client. It tags its own messages, so it must declare progress even "
                      "when it has nothing to send, or sign off. If it cannot come back, run `tagwarden "
                      "force-off '{}'`; what it has not saved is then left out.",
                      port.name)};
}

}  // namespace

std::vector<NodeId> awaiting_a_vouch(const client::ShardState& shard) {
  const auto is_silent = [](const client::CopyState& copy) { return !copy.status; };
  const std::size_t silent = std::ranges::count_if(shard.copies, is_silent);
  if (silent == 0 || 2 * silent >= shard.copies.size() || (shard.pinned && is_silent(shard.copies[0])))
    return {};
  std::vector<NodeId> waiting;
  for (const client::CopyState& copy : shard.copies) {
    if (is_silent(copy)) continue;
    if (copy.status->needs_all_copies || copy.status->role == "halted") return {};
    if (copy.status->role == "recovering") waiting.push_back(copy.node);
  }
  return waiting;
}

Cause why_leaderless(const client::Survey& survey, ShardId id) {
  const client::ShardState& shard = survey.shards[id];
  const std::string text =
      fmt::format("shard {}{} has no leader: {}", id, shard.pinned ? ", which is pinned," : "",
                  describe_copies(survey, shard));
  const auto first = [&](const auto& matches) -> std::string {
    const auto found = std::ranges::find_if(shard.copies, matches);
    return found == shard.copies.end() ? "" : survey.nodes[found->node].entry.name;
  };
  const auto with_role = [&](std::string_view role) {
    return first([role](const client::CopyState& copy) { return copy.status && copy.status->role == role; });
  };
  if (const std::string node = with_role("halted"); !node.empty())
    return {"halted", text,
            fmt::format("Read the log of {}. docs/faults.md says how to mend a halted copy.", node), node};
  if (const std::string node =
          first([](const auto& copy) { return copy.status && copy.status->clock.far_off; });
      !node.empty())
    return {"clock", fmt::format("{}; the clock of {} is far off", text, node), "Set that clock right.",
            node};
  const auto lacking = std::ranges::find_if(
      shard.copies, [](const auto& copy) { return copy.status && copy.status->code.lacking; });
  const std::string down = first([](const auto& copy) { return !copy.status; });
  // A node that is down comes first, since it may have the code.
  if (lacking != shard.copies.end() && down.empty()) {
    const std::string& node = survey.nodes[lacking->node].entry.name;
    return {"code", text, how_to_supply(*lacking->status->code.lacking, node), node};
  }
  if (shard.copies.size() == 1 && shard.copies[0].status)
    return {"takeover", text, "It is starting. Ask again in a moment.",
            survey.nodes[shard.copies[0].node].entry.name};
  if (const std::string& node = down; !node.empty()) {
    std::string advice = fmt::format("Start {} again, or mend its network.", node);
    if (shard.copies.size() > 1) {
      advice += fmt::format(
          " If it is gone for good, make an empty one with `tagwarden init ... --name {} --replace TICKET`, "
          "and "
          "start that.",
          node);
    }
    std::vector<std::string> waiting;
    for (const NodeId waiter : awaiting_a_vouch(shard)) waiting.push_back(survey.nodes[waiter].entry.name);
    std::vector<std::string> silent;
    for (const client::CopyState& copy : shard.copies) {
      if (!copy.status) silent.push_back(survey.nodes[copy.node].entry.name);
    }
    std::ranges::sort(silent);
    if (!waiting.empty()) {
      advice += fmt::format(
          " Or run `tagwarden recover --without {}`, if you are sure that nothing on disk was lost on {}.",
          fmt::join(silent, " --without "), fmt::join(waiting, " and "));
    }
    return {"node_down", text, advice, node};
  }
  if (const std::string node = with_role("leader"); !node.empty())
    return {"takeover", text,
            "It is replaying its log, or waits for its first commit. Ask again in a moment.", node};
  if (const std::string node = with_role("recovering"); !node.empty())
    return {"recovering", text,
            "If it is catching up, wait. If it waits to hear from a node that is up, mend the network "
            "between them.",
            node};
  const std::string node = with_role("candidate");
  return {"cut_off", text,
          "An election takes under a second. If this lasts, its nodes answer you but not each other. Mend "
          "the network between them; their logs say why a link "
          "is refused.",
          node};
}

std::string advise_mending(const std::string& federate) {
  return fmt::format(
      "If its code is at fault, correct the release that this tag belongs to, and run `tagwarden mend FILE "
      "'{}'`. "
      "If its params are, add --with-params.",
      federate);
}

std::string advise_on_quarantine(const std::string& federate) {
  return fmt::format("Its inputs are kept. If the cause has passed, run `tagwarden release '{}'`. {}",
                     federate, advise_mending(federate));
}

std::string advise_on_lacking_module(const std::string& federate, CodeId module, const std::string& node) {
  return fmt::format(
      "Start a node that has code/{}, or copy that folder into the data folder of {}. If it is lost, run "
      "`tagwarden mend FILE '{}'` with a file that does the work of that release.",
      code_name(module), node, federate);
}

std::optional<Cause> why_held(const Sighting& seen, Time horizon) {
  const protocol::FederateStatus& federate = seen.federate;
  const protocol::ShardStatus& shard = seen.shard;
  if (federate.quarantine) {
    return Cause{"quarantine",
                 fmt::format("{} is in quarantine since {}: {}", federate.name,
                             to_text(federate.quarantine->tag), federate.quarantine->reason),
                 advise_on_quarantine(federate.name), seen.node};
  }
  if (federate.lacking) {
    return Cause{"code",
                 fmt::format("{} waits for the module {}, which {} lacks", federate.name,
                             code_name(*federate.lacking), seen.node),
                 advise_on_lacking_module(federate.name, *federate.lacking, seen.node), seen.node};
  }
  if (federate.failing_since != forever) {
    return Cause{
        "failing_sink",
        fmt::format("{} fails again and again on its message of tag {}", federate.name,
                    to_text(federate.failing_since)),
        fmt::format("The log of {} has the error. Repair what the sink writes to; its messages are kept. {}",
                    seen.node, advise_mending(federate.name)),
        seen.node};
  }
  if (federate.ended) return std::nullopt;
  if (shard.log_ahead > std::chrono::seconds{2}) {
    return Cause{"log_ahead",
                 fmt::format("shard {} has run tags {} past the time on {}", seen.shard_id,
                             rough(shard.log_ahead), seen.node),
                 "If that clock is behind, set it right. `tagwarden status` says what else to do.",
                 seen.node};
  }
  const bool waits_before_stop = federate.holds_event && federate.event <= shard.stop;
  const bool starves_before_stop = !federate.awaited.empty() && federate.awaited.front().heard <= shard.stop;
  const bool silent_before_stop =
      federate.feed == protocol::Feed::client_port && !federate.signed_off && federate.floor <= shard.stop;
  const bool stopped = shard.stop && shard.stop->time < shard.now && !waits_before_stop &&
                       !starves_before_stop && !silent_before_stop;
  const bool could_run = federate.holds_event && federate.awaited.empty();
  if (shard.awaited_decider && (stopped || could_run)) {
    return Cause{"stop",
                 fmt::format("shard {} waits to hear from shard {}, which decides stops", seen.shard_id,
                             *shard.awaited_decider),
                 "Start the nodes of that shard, or mend the network to them."};
  }
  if (stopped) {
    return Cause{
        "stop", fmt::format("shard {} has stopped at {}", seen.shard_id, to_text(*shard.stop)),
        "A stop is under way. If nobody sees it through, the shard goes on by itself within seconds."};
  }
  if (is_stuck_at_commits(shard)) return cannot_commit(seen);
  if (federate.signed_off) return std::nullopt;
  const bool port = federate.feed != protocol::Feed::federate;
  if (port ? federate.floor.time >= horizon : !federate.holds_event && federate.awaited.empty())
    return std::nullopt;
  if (shard.hold == Hold::uncommitted) return cannot_commit(seen);
  if (federate.feed == protocol::Feed::client_port)
    return refuses_client(seen) ? at_quota(seen) : awaited_client(seen);
  if (shard.hold == Hold::quota && (port || could_run)) return at_quota(seen);
  if (!port) return std::nullopt;
  if (shard.hold != Hold::free) return why_slow(seen);
  return Cause{
      "quiet_port",
      fmt::format("{} announces its silence only every {}", federate.name, to_text(federate.progress_every)),
      "Lower its progress_every, if that wait is too long."};
}

Cause why_slow(const Sighting& seen) {
  const protocol::FederateStatus& federate = seen.federate;
  if (federate.lag > Duration{}) {
    return {"late_sender", fmt::format("{} runs {} behind its tags", federate.name, to_text(federate.lag)),
            "That is a rehearsed fault, from --fault.", seen.node};
  }
  if (seen.shard.hold == Hold::catching_up) {
    return {"catching_up", fmt::format("shard {} is behind the clock, and catching up", seen.shard_id),
            fmt::format("Wait, and watch its lag in `tagwarden status`. If that does not fall: {}", lighten),
            seen.node};
  }
  if (seen.shard.hold == Hold::handover) {
    return {"takeover", fmt::format("shard {} is changing its leader", seen.shard_id),
            "Ask again in a moment.", seen.node};
  }
  return {"busy",
          fmt::format("{} could run, but its thread on {} has not got to it", federate.name, seen.node),
          lighten, seen.node};
}

std::optional<Cause> why_undelivered(const Sighting& sender, const Sighting& reader,
                                     const protocol::Awaited& input) {
  if (sender.shard_id == reader.shard_id) return std::nullopt;
  if (!input.link_up) {
    return Cause{"cut_off",
                 fmt::format("shard {} on {} hears nothing from shard {} on {}, although both are up",
                             reader.shard_id, reader.node, sender.shard_id, sender.node),
                 "Unless one has only just begun to lead, mend the network between them; their logs say why "
                 "a link is refused.",
                 sender.node};
  }
  if (!sender.federate.paid) return std::nullopt;
  if (sender.shard.hold == Hold::uncommitted || sender.shard.disk_full || is_stuck_at_commits(sender.shard))
    return cannot_commit(sender);
  if (reader.shard.stored_bytes >= reader.shard.quota_bytes) return at_quota(reader);
  const auto backlog = std::ranges::find_if(sender.shard.backlogs, [&](const protocol::Backlog& item) {
    return item.subscriber.empty() && item.receiver == reader.shard_id;
  });
  return Cause{
      "in_transit",
      fmt::format("{} is up to date, but its shard has {} to commit and {} entries to deliver",
                  sender.federate.name, rough_size(sender.shard.uncommitted_bytes),
                  backlog == sender.shard.backlogs.end() ? 0 : backlog->entries),
      fmt::format("After an outage, wait. If it lasts, look at the disks of shard {} and the network "
                  "from {} to {}.",
                  sender.shard_id, sender.node, reader.node),
      sender.node};
}

Cause why_tardy(const Sighting& reader, const protocol::Awaited& input, const std::string& sender_node) {
  const std::string late =
      fmt::format("the last tardy message of {} came {} after its tag", input.source, rough(input.late_by));
  const std::string or_wait = fmt::format("or give {} a longer maxwait or budget.", reader.federate.name);
  switch (input.verdict) {
    case history::Verdict::late_sender:
      return {"late_sender", late + ", and was already late when it was sent",
              fmt::format("Look for a slow reaction, client or disk on {}, {}", sender_node, or_wait),
              sender_node};
    case history::Verdict::network:
      return {"network", late + "; it was sent in time, and was slow on the way",
              fmt::format("Look at the network from {} to {}, {}", sender_node, reader.node, or_wait),
              sender_node};
    case history::Verdict::stalled_receiver:
      return {"stalled_receiver", fmt::format("{}, while {} did not read its sockets", late, reader.node),
              "Find what pauses or starves that host.", reader.node};
    case history::Verdict::clock:
      return {"clock",
              fmt::format("{}, because the clocks of {} and {} differ", late, sender_node, reader.node),
              "Synchronise them. `tagwarden status` gives each node's offset.", sender_node};
    case history::Verdict::too_close_to_tell:
      break;
  }
  return {"too_close_to_tell", late + ", too narrowly to blame the sender, the network or a clock",
          "Shorten the path, " + or_wait};
}

Cause why_uncommanded(const Sighting& seen) {
  return {
      "no_command",
      fmt::format("{} has been owed a command for {}, and its senders go on without writing one",
                  seen.federate.name, rough(seen.shard.now - seen.federate.command_due)),
      "Look at their code, and at the clients or drivers that feed them; a driver's errors are in the log "
      "of its node."};
}

Cause why_overran(const Sighting& seen) {
  constexpr std::array reasons{"its shard was recovering", "its host was paused or starved",
                               "its shard could not commit, or was handing over", "its thread was busy"};
  const history::Overrun& overrun = seen.federate.overrun;
  const bool lasting =
      overrun.cause == history::OverrunCause::busy || overrun.cause == history::OverrunCause::frozen;
  return {"overrun",
          fmt::format("{} has held {} for {} too long, because {}", seen.federate.name, to_text(overrun.tag),
                      rough(overrun.held), reasons.at(static_cast<std::size_t>(overrun.cause))),
          lasting ? lighten : "That passes by itself. `tagwarden incidents` lists such times.", seen.node};
}

}  // namespace tw::operate
