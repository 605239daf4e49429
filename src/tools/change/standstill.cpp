#include "change/standstill.hpp"

#include <algorithm>
#include <tuple>

#include "base/text.hpp"
#include "history/seat_inbox.hpp"
#include "model/node_map.hpp"
#include "model/stop_plan.hpp"
#include "replication/witness.hpp"

namespace tw::change {
namespace {

/// A node that has been away may still have the log of a copy that has moved.
void leave_out_former_copies(const Plan& plan, std::vector<SavedShard>& copies) {
  std::vector<Places> places(plan.shards.size());
  for (const SavedShard& copy : copies) places.at(copy.id) = later_of(places.at(copy.id), copy.places);
  std::erase_if(copies, [&](const SavedShard& copy) {
    return copy.node != none && places[copy.id].at(copy.copy).start != 0 &&
           holder_of(plan.shards[copy.id].copies, places[copy.id], copy.copy).node != copy.node;
  });
}

/// Terms and indices rank copies only within one history.
void keep_logs_that_count(const Plan& plan, std::vector<SavedShard>& copies, Standstill& still) {
  std::vector<replication::Disks> disks(plan.shards.size());
  for (const SavedShard& copy : copies) {
    if (copy.copy != none)
      disks.at(copy.id).at(copy.copy) = {
          {copy.term, copy.last}, copy.wrote_as, copy.starts, copy.stamps, false, copy.places, copy.endings};
  }
  for (const ShardSpec& shard : plan.shards) {
    const auto name_of = [&](replication::CopyId copy) {
      return plan.cluster.nodes.at(holder_of(shard.copies, disks[shard.id].at(copy)->places, copy).node).name;
    };
    if (const std::optional<std::string> refusal = replication::find_refusal(disks[shard.id], name_of))
      still.obstacles.push_back(fmt::format("in shard {}, {}", shard.id, *refusal));
  }
  std::erase_if(copies, [&](const SavedShard& copy) {
    return copy.copy != none &&
           replication::judge_log(disks[copy.id], copy.copy) == replication::LogVerdict::set_aside;
  });
}

void choose_copies(const Plan& plan, std::vector<SavedShard> copies, Standstill& still) {
  const auto rank = [](const SavedShard& copy) {
    return std::tuple{copy.term, copy.last, copy.trouble.empty(), -std::ssize(copy.unreadable)};
  };
  still.shards.resize(plan.shards.size(), {.trouble = "its log is empty"});
  std::vector<std::size_t> heard(plan.shards.size());
  for (SavedShard& copy : copies) {
    heard.at(copy.id) += copy.last > 0 ? 1 : 0;
    if (rank(copy) > rank(still.shards[copy.id])) still.shards[copy.id] = std::move(copy);
  }
  for (const ShardSpec& shard : plan.shards) {
    const SavedShard& best = still.shards[shard.id];
    // One of that many was in the majority that committed the last entry.
    const std::size_t needed = (shard.copies.size() + 1) / 2;
    if (heard[shard.id] < needed) {
      still.obstacles.push_back(
          fmt::format("{} of the {} copies of shard {} have a history here, and {} must", heard[shard.id],
                      shard.copies.size(), shard.id, needed));
    } else if (!best.trouble.empty()) {
      still.obstacles.push_back(
          fmt::format("the latest copy of shard {} cannot be read: {}", shard.id, best.trouble));
    } else if (!best.tables.stop) {
      still.obstacles.push_back(fmt::format("the history of shard {} does not end in a stop", shard.id));
    } else {
      still.stop = std::max(still.stop, *best.tables.stop);
    }
  }
  // One with no number is a change's own, or from before format 3.
  const history::Checkpoint& decided = still.shards[decider_among(plan.shards)].tables;
  const bool is_unfinished = decided.stop && decided.stop != no_stop_yet && decided.stops.number > 0 &&
                             !decided.stops.has_taken_place();
  still.is_cut =
      is_unfinished && decided.stops.number == 1 && decided.stop_made == Time::min();  // In a seed.
  if (is_unfinished && !still.is_cut)
    still.obstacles.push_back(
        fmt::format("the stop at {} was begun and never finished", to_text(*decided.stop)));
  for (const SavedShard& shard : still.shards) {
    if (shard.tables.stop.value_or(still.stop) == still.stop) continue;
    still.obstacles.push_back(fmt::format("shard {} stopped at {}, and another at {}", shard.id,
                                          to_text(shard.tables.stop.value_or(Tag{})), to_text(still.stop)));
  }
}

void enqueue(std::vector<history::QueuedMessage>& queue, Tag tag, const Bytes& payload) {
  queue.insert(std::ranges::upper_bound(queue, tag, std::less{}, &history::QueuedMessage::tag),
               {tag, payload});
}

/// Does for one shard what its links would have done after the next start.
void receive_the_rest(const Plan& plan, const ShardSpec& spec, Standstill& still) {
  SavedShard& receiver = still.shards[spec.id];
  const Channel first_import = spec.own_channels();
  std::vector<std::vector<const history::QueuedMessage*>> lacking(spec.all_channels());
  for (std::uint32_t link = 0; link < spec.inbound.size(); ++link) {
    const ShardId from = spec.inbound[link].from;
    const SavedShard& sender = still.shards[from];
    const history::LinkPosition& position = receiver.tables.inbound[link];
    const auto outbound = std::ranges::find(plan.shards[from].outbound, spec.id, &OutboundLinkSpec::to);
    const history::Receipt receipt = sender.tables.outbound[outbound - plan.shards[from].outbound.begin()];
    if (position.committed() > sender.last ||
        (position.uncommitted == 0 && position.index < receipt.position)) {
      still.obstacles.push_back(fmt::format(
          "shards {} and {} disagree on what was sent, so some of these disks are old", from, spec.id));
    }

    history::Ranges overtaken;
    for (const history::Overtaken& lack : receiver.tables.overtaken) {
      if (lack.link == link) overtaken = lack.ranges;
    }
    boost::unordered_flat_map<Channel, Channel> imports;
    for (Channel next = spec.inbound[link].first_channel; const Channel channel : outbound->channels)
      imports[channel] = next++;
    for (const Sent& sent : sender.sent) {
      const auto import = imports.find(sent.channel);
      if (import == imports.end() || sent.entry <= receipt.clear) continue;
      const auto holds_it = [&](history::Range range) {
        return range.after < sent.entry && sent.entry <= range.through;
      };
      if (sent.message.tag >= receiver.tables.next_arrivals[import->second - first_import] ||
          (std::ranges::any_of(overtaken, holds_it) &&
           std::ranges::binary_search(receiver.overtakable, import->second)))
        lacking[import->second].push_back(&sent.message);
    }
  }
  for (std::size_t federate = 0; federate < spec.federates.size(); ++federate) {
    const std::vector<InputSpec>& inputs = spec.federates[federate].inputs;
    for (std::uint32_t input = 0; input < inputs.size(); ++input) {
      history::Snapshot& reader = receiver.federates[federate];
      for (const history::QueuedMessage* message : lacking[inputs[input].channel]) {
        const Tag due = inputs[input].delay.apply(message->tag);
        if (!reader.tenure ||
            !passes_by(reader, spec.federates[federate], input, receiver.tables.ceiling, due))
          enqueue(queue_of(reader, input), due, message->payload);
      }
    }
  }
}

/// What a sender has lost under a lease it makes again, and only this generation knows that for a repeat.
void find_repeats_to_come(const Plan& plan, const ShardSpec& spec, Standstill& still) {
  for (const InboundLinkSpec& link : spec.inbound) {
    const ShardSpec& sender = plan.shards[link.from];
    const auto outbound = std::ranges::find(sender.outbound, spec.id, &OutboundLinkSpec::to);
    const Channel first = link.first_channel - spec.own_channels();
    auto next_arrival = still.shards[spec.id].tables.next_arrivals.begin() + first;
    for (const Channel channel : outbound->channels) {
      const std::uint32_t writer = sender.writer_of(channel);
      const history::Snapshot& snapshot = still.shards[link.from].federates[writer];
      const Tag next = *next_arrival++;
      if (next <= snapshot.floor) continue;
      still.obstacles.push_back(
          fmt::format("{} has yet to make again what it sent at {} and then lost with the power",
                      sender.federates[writer].name, to_text(next.time)));
      return;
    }
  }
}

void hand_messages_over(const Plan& plan, Standstill& still) {
  for (const ShardSpec& shard : plan.shards) {
    receive_the_rest(plan, shard, still);
    find_repeats_to_come(plan, shard, still);
  }
}

/// A quarantined federate cannot reach a stop, nor can those that wait for it or for a silent client. They go
/// on waiting after the change, which may be their cure.
std::vector<bool> find_stuck(const Atlas& atlas, Standstill& still, Tag stop) {
  std::vector<FederateId> silent;
  for (FederateId id = 0; id < atlas.size(); ++id) {
    const history::Snapshot& port = still.snapshot(atlas, id);
    if (atlas.federate(id).ingress.client_tags && !port.ended && !port.is_signed_off() && port.floor <= stop)
      silent.push_back(id);
  }
  for (const SavedShard& shard : still.shards) {
    for (const history::Quarantine& note : shard.tables.quarantined)
      silent.push_back(atlas.plan().shards[shard.id].federates[note.federate].id);
  }
  return atlas.descendants(std::move(silent));
}

void foresee_unfinished(const Atlas& atlas, Standstill& still) {
  constexpr Duration longest_hiccup = std::chrono::seconds{3};
  Time read_at{};
  for (const SavedShard& shard : still.shards) read_at = std::max(read_at, shard.tables.stop_made);
  still.overdue = std::max(no_stop_yet, Tag{read_at - longest_hiccup});
  still.is_stuck = find_stuck(atlas, still, still.overdue);
}

void find_unfinished(const Atlas& atlas, Standstill& still) {
  const std::vector<bool> excused = find_stuck(atlas, still, still.stop);
  for (FederateId id = 0; id < atlas.size(); ++id) {
    const Tag event = next_event(still.snapshot(atlas, id));
    // Steps that were lost under a lease must be made again in the shards that know them for repeats.
    const history::Checkpoint& tables = still.shards[atlas.shard(id).id].tables;
    const bool may_repeat = event.time < std::max(tables.lease.bound, tables.remake.until);
    if (((excused[id] || still.is_cut) && !may_repeat) || event > still.stop) continue;
    still.obstacles.push_back(fmt::format("{} still holds {}, short of the stop at {}",
                                          atlas.federate(id).name, to_text(event), to_text(still.stop)));
  }
}

}  // namespace

std::vector<history::QueuedMessage>& queue_of(history::Snapshot& snapshot, std::uint32_t input) {
  const auto after = std::ranges::upper_bound(snapshot.inputs, input, {}, &history::InputSnapshot::input);
  if (after != snapshot.inputs.begin() && std::prev(after)->input == input) return std::prev(after)->queue;
  return snapshot.inputs.insert(after, {input})->queue;
}

bool passes_by(history::Snapshot& seated, const FederateSpec& spec, std::uint32_t input, Time ceiling,
               Tag due) {
  const history::Tenure& tenure = seated.tenure.value();
  const Tag sent = spec.inputs[input].delay.sent_at(due);
  // Only what was booked from outside the seat outlasts an epilogue.
  const bool is_booked = tenure.is_epilogue && due > tenure.last;
  const Tag vacated_at = is_booked ? tenure.last_held() : tenure.last;
  const Tag first_sent = is_booked ? vacated_at.next() : tenure.first_sent();
  const history::SeatInbox inbox =
      seated.is_vacant() ? history::SeatInbox::while_vacant(vacated_at, seated.floor, ceiling)
                         : history::SeatInbox{tenure.last_before, first_sent, tenure.first}.of_input(
                               spec.inputs[input].brings_answers());
  if (!inbox.passes_by(sent, due)) return false;
  if (seated.is_vacant()) seated.floor = inbox.floor_past(sent, seated.floor);
  if (!spec.is_in_pool()) (seated.missed ? *seated.missed : seated.missed.emplace()).add(due);
  return true;
}

Tag next_event(const history::Snapshot& snapshot) {
  if (snapshot.is_vacant()) return Tag::never();
  if (snapshot.open_tag) return snapshot.open_tag->tag;
  Tag next = snapshot.actions.empty() ? Tag::never() : snapshot.actions.front().tag;
  for (const Time tick : snapshot.next_ticks) next = std::min(next, Tag{tick});
  for (const history::InputSnapshot& input : snapshot.inputs) {
    const auto open =
        std::ranges::lower_bound(input.queue, snapshot.floor, std::less{}, &history::QueuedMessage::tag);
    if (open != input.queue.end()) next = std::min(next, open->tag);
  }
  return next;
}

Standstill settle(const Atlas& atlas, std::vector<SavedShard> copies) {
  Standstill still{no_stop_yet};
  leave_out_former_copies(atlas.plan(), copies);
  // Disks that are read at different moments need not know of each other's starts.
  if (std::ranges::none_of(copies, [](const SavedShard& copy) { return copy.tables.stop == no_stop_yet; }))
    keep_logs_that_count(atlas.plan(), copies, still);
  choose_copies(atlas.plan(), std::move(copies), still);
  if (still.obstacles.empty() && still.stop == no_stop_yet) foresee_unfinished(atlas, still);
  // Shards that are at work were each read at another moment, so their links cannot be compared.
  if (!still.obstacles.empty() || still.stop == no_stop_yet) return still;
  hand_messages_over(atlas.plan(), still);
  find_unfinished(atlas, still);
  return still;
}

Standstill settle_cut(const Atlas& atlas, std::vector<SavedShard> shards) {
  Standstill still{shards.at(0).tables.stop.value(), std::move(shards)};
  still.is_cut = true;
  hand_messages_over(atlas.plan(), still);
  return still;
}

}  // namespace tw::change
