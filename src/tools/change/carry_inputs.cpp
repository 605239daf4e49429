#include <algorithm>

#include "change/crossing.hpp"

namespace tw::change {
namespace {

using Queue = std::vector<history::QueuedMessage>;

/// What clients have saved for tags past the stop, by ingress port and output. Only they can send that far
/// ahead.
using Ahead = std::map<std::pair<FederateId, std::uint32_t>, std::map<Tag, Bytes>>;

Ahead find_messages_ahead(const Crossing& crossing) {
  const Atlas& before = crossing.before;
  Ahead ahead;
  const auto note = [&](FederateId sender, std::uint32_t output, const Queue& queue, Delay delay) {
    if (before.type(sender).kind != abi::Kind::ingress) return;
    for (const history::QueuedMessage& message : queue) {
      if (const Tag sent = delay.sent_at(message.tag); sent > crossing.still.stop)
        ahead[{sender, output}].try_emplace(sent, message.payload);
    }
  };
  for (FederateId id = 0; id < before.size(); ++id) {
    for (const history::InputSnapshot& input : crossing.still.snapshot(before, id).inputs) {
      const audit::Source& source = before.sources(id)[input.input];
      note(source.sender, source.output, input.queue, source.delay);
    }
  }
  for (const ShardSpec& shard : before.plan().shards) {
    const std::vector<SubscriberSpec> subscribed = crossing.subscribers_of(shard.id);
    for (std::size_t each = 0; each < subscribed.size(); ++each) {
      const auto outlet = before.outlet(shard.id, subscribed[each].channel);
      note(outlet.federate, outlet.output, crossing.still.shards[shard.id].unacknowledged[each], {});
    }
  }
  return ahead;
}

void fill_new_input(const Crossing& crossing, const Ahead& ahead, FederateId is, std::uint32_t input) {
  const audit::Source& source = crossing.after.sources(is)[input];
  const FederateId port = crossing.lineage.predecessor(source.sender);
  const auto found = ahead.find({port, source.output});
  if (found == ahead.end() || crossing.after.type(source.sender).kind != abi::Kind::ingress ||
      !crossing.reads_alike(port, crossing.before.type(port).outputs[source.output], is,
                            crossing.after.input_port(is, input)))
    return;
  Queue& queue = queue_of(crossing.heir(is), input);
  for (const auto& [tag, payload] : found->second) queue.push_back({source.delay.apply(tag), payload});
}

/// A new connection or delay may have given a seat messages that are no holder's.
void sift_seat(const Crossing& crossing, FederateId is) {
  history::Snapshot& heir = crossing.heir(is);
  for (history::InputSnapshot& input : heir.inputs) {
    std::erase_if(input.queue, [&](const history::QueuedMessage& message) {
      return passes_by(heir, crossing.after.federate(is), input.input, crossing.still.stop.time, message.tag);
    });
  }
}

/// What a vacant seat keeps for its next holder is nobody's yet.
std::size_t count_owed(const history::Snapshot& reader, const Queue& queue) {
  const Tag last = reader.is_vacant() ? reader.tenure.value().last : Tag::never();
  return std::ranges::upper_bound(queue, last, {}, &history::QueuedMessage::tag) - queue.begin();
}

/// Messages on their way get the new delay, or later ones could pass them. Those that cannot are dropped.
void retag(Queue& queue, Delay old_delay, Delay delay, Tag stop) {
  if (old_delay.apply({}) == delay.apply({})) return;
  const auto retagged = [&](const history::QueuedMessage& message) {
    return delay.apply(old_delay.sent_at(message.tag));
  };
  std::erase_if(queue, [&](const auto& message) { return std::min(message.tag, retagged(message)) <= stop; });
  for (history::QueuedMessage& message : queue) message.tag = retagged(message);
}

/// Returns the new position of each old input, or `none` if its messages have no place.
std::vector<std::uint32_t> carry_queues(const Crossing& crossing, const Ahead& ahead, FederateId was,
                                        FederateId is) {
  const auto& [stored, before, after, still, heirs, review, lineage, may_shift] = crossing;
  std::vector<std::uint32_t> successors(before.sources(was).size(), none);
  const std::vector<std::uint32_t> matches =
      is == none ? std::vector<std::uint32_t>{} : lineage.old_inputs(is);
  for (std::uint32_t input = 0; input < matches.size(); ++input) {
    if (matches[input] != none &&
        crossing.reads_alike(was, before.input_port(was, matches[input]), is, after.input_port(is, input)))
      successors[matches[input]] = input;
  }
  for (history::InputSnapshot& saved : still.snapshot(before, was).inputs) {
    const std::uint32_t input = successors[saved.input];
    const auto lose = [&](std::size_t count, const char* why) {
      if (count > 0)
        crossing.lose_messages(before.federate(was).name, count,
                               fmt::format("{} {}", before.connection_name(was, saved.input), why));
    };
    const std::size_t owed = count_owed(still.snapshot(before, was), saved.queue);
    if (input == none) {
      lose(owed, "is gone, or has another type");
      continue;
    }
    const std::size_t queued = saved.queue.size();
    retag(saved.queue, before.sources(was)[saved.input].delay, after.sources(is)[input].delay, still.stop);
    lose(std::min(owed, queued - saved.queue.size()),
         "has another delay, with which they would be due before the stop");
    review.kept.queued_messages += saved.queue.size();
    crossing.heir(is).inputs.push_back(
        {input, saved.timed_out_from, saved.timed_out_until, std::move(saved.queue)});
  }
  if (is == none) return successors;
  std::ranges::stable_sort(crossing.heir(is).inputs, {}, &history::InputSnapshot::input);
  for (std::uint32_t input = 0; input < matches.size(); ++input) {
    if (matches[input] == none) fill_new_input(crossing, ahead, is, input);
  }
  return successors;
}

/// A sink may have had any of these, and knows a repeat by its name, port, slot and tag. So those must stay.
void carry_owed(const Crossing& crossing, FederateId was, FederateId is,
                const std::vector<std::uint32_t>& successors, const std::vector<Owed*>& all) {
  std::size_t lost = 0;
  for (Owed* owed : all) {
    const std::uint32_t input = successors[owed->input];
    if (input == none || crossing.lineage.renamed(was) || crossing.after.type(is).kind != abi::Kind::sink ||
        crossing.after.federate(is).inputs[input].slot !=
            crossing.before.federate(was).inputs[owed->input].slot) {
      ++lost;
      continue;
    }
    const Placement place = crossing.after.plan().placements[is];
    crossing.heirs[place.shard].owed.push_back(
        {place.federate, input, owed->tardy, std::move(owed->message)});
    ++crossing.review.kept.sink_messages;
  }
  crossing.lose_messages(crossing.before.federate(was).name, lost,
                         "the sink may not have had them, and it has another name, or their connection is "
                         "gone or has another type or slot");
}

}  // namespace

void carry_inputs(const Crossing& crossing) {
  const Ahead ahead = find_messages_ahead(crossing);
  for (const ShardSpec& shard : crossing.before.plan().shards) {
    std::vector<std::vector<Owed*>> owed(shard.federates.size());
    for (Owed& each : crossing.still.shards[shard.id].owed) owed.at(each.federate).push_back(&each);
    for (std::size_t federate = 0; federate < shard.federates.size(); ++federate) {
      const FederateId was = shard.federates[federate].id;
      const FederateId is = crossing.successor(was);
      const std::vector<std::uint32_t> successors = carry_queues(crossing, ahead, was, is);
      if (!owed[federate].empty()) carry_owed(crossing, was, is, successors, owed[federate]);
    }
  }
  for (FederateId is = 0; is < crossing.after.size(); ++is) {
    if (crossing.lineage.predecessor(is) != none) continue;
    for (std::uint32_t input = 0; input < crossing.after.sources(is).size(); ++input)
      fill_new_input(crossing, ahead, is, input);
  }
  for (FederateId is = 0; is < crossing.after.size(); ++is) {
    if (crossing.after.federate(is).seat) sift_seat(crossing, is);
  }
}

}  // namespace tw::change
