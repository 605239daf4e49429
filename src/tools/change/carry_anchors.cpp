#include "change/crossing.hpp"
#include "skew/anchor_book.hpp"

namespace tw::change {
namespace {

using history::Anchor;
using skew::AnchorBook;

/// The anchors of the shards before the change.
class OldAnchors {
 public:
  explicit OldAnchors(const Crossing& crossing) : crossing_(crossing) {
    for (const SavedShard& saved : crossing.still.shards) {
      books_.emplace_back(crossing.before.plan().shards[saved.id]).restore(saved.tables);
      for (const Sent& sent : saved.sent)
        entries_[{saved.id, sent.channel, sent.message.tag.time}] = sent.entry;
    }
  }

  [[nodiscard]] const AnchorBook& of(ShardId shard) const { return books_[shard]; }

  /// For what was sent at that time to an input of a sink, as that is after the change.
  [[nodiscard]] AnchorBook::Found find(FederateId sink, std::uint32_t input, Time sent) const {
    const Atlas& before = crossing_.before;
    const Duration early = sent - std::min(sent, crossing_.still.stop.time);
    const FederateId was = crossing_.lineage.predecessor(sink);
    const std::uint32_t old_input = was == none ? none : crossing_.lineage.old_inputs(sink)[input];
    if (old_input == none) {
      // A new connection gets what a port still held at the stop.
      const FederateId port = crossing_.lineage.predecessor(crossing_.after.sources(sink)[input].sender);
      return {.anchor = of(before.shard(port).id).own().back(), .early = early};
    }
    const audit::Source& source = before.sources(was)[old_input];
    const ShardId sender = before.shard(source.sender).id;
    if (const auto entry = entries_.find({sender, source.channel, sent}); entry != entries_.end())
      return {.anchor = of(sender).of_entry(entry->second), .early = early};
    return of(before.shard(was).id).find(before.federate(was).inputs[old_input].channel, sent);
  }

 private:
  const Crossing& crossing_;
  std::vector<AnchorBook> books_;                                // By shard.
  std::map<std::tuple<ShardId, Channel, Time>, Index> entries_;  // Of what receivers may not have had.
};

/// By channel, and the time at which each was sent according to its new delay.
using WaitingAnchors = std::map<std::pair<Channel, Time>, AnchorBook::Found>;

WaitingAnchors find_waiting(const Crossing& crossing, const OldAnchors& old, const ShardSpec& shard) {
  WaitingAnchors waiting;
  for (const FederateSpec& sink : shard.federates) {
    if (crossing.after.type(sink.id).kind != abi::Kind::sink) continue;
    for (const history::InputSnapshot& input : crossing.heir(sink.id).inputs) {
      const InputSpec& spec = sink.inputs[input.input];
      for (const history::QueuedMessage& message : input.queue) {
        const Time sent = message.tag.time - spec.delay.after;
        waiting.try_emplace({spec.channel, sent}, old.find(sink.id, input.input, sent));
      }
    }
  }
  // These keep their tags, though their delay may change.
  for (const Owed& owed : crossing.heirs[shard.id].owed) {
    const FederateSpec& sink = shard.federates[owed.federate];
    const InputSpec& spec = sink.inputs[owed.input];
    const InputSpec& old_spec = crossing.before.federate(crossing.lineage.predecessor(sink.id))
                                    .inputs[crossing.lineage.old_inputs(sink.id)[owed.input]];
    const Time due = owed.message.tag.time;
    waiting.try_emplace({spec.channel, due - spec.delay.after},
                        old.find(sink.id, owed.input, due - old_spec.delay.after));
  }
  return waiting;
}

/// Links are numbered anew, and so are their anchors.
void mark_waiting(const WaitingAnchors& waiting, AnchorBook& book) {
  std::map<std::pair<std::uint32_t, const Anchor*>, std::uint64_t> numbers;  // By link.
  for (const auto& [message, found] : waiting) {
    const auto [channel, sent] = message;
    const Anchor& old = found.anchor;
    const std::uint32_t link = book.link_of(channel);
    const auto [number, is_new] = numbers.try_emplace({link, &old});
    if (is_new) {
      Anchor anchor = old.portable();
      anchor.link = link;
      anchor.through = anchor.after;  // It was never in force here.
      number->second = book.add(std::move(anchor));
    }
    book.mark({channel, sent, number->second, found.early});
  }
}

/// Clients judge what the shard's federates had sent by the anchors of the shards that they were in.
void add_senders(const Crossing& crossing, const OldAnchors& old, const ShardSpec& shard, AnchorBook& book) {
  std::set<ShardId> old_shards;
  for (const FederateSpec& federate : shard.federates) {
    const FederateId was = crossing.lineage.predecessor(federate.id);
    if (was != none && !federate.outputs.empty()) old_shards.insert(crossing.before.shard(was).id);
  }
  for (const ShardId old_shard : old_shards) {
    const Time end = std::max(crossing.still.stop.time, crossing.still.shards[old_shard].tables.ceiling);
    for (Anchor anchor : old.of(old_shard).own()) {
      anchor.entry = 0;
      anchor.through = std::min(anchor.through, end);
      if (anchor.after < anchor.through) book.add(std::move(anchor));
    }
  }
}

}  // namespace

void carry_anchors(const Crossing& crossing) {
  const OldAnchors old{crossing};
  for (const ShardSpec& shard : crossing.after.plan().shards) {
    AnchorBook book{shard};
    mark_waiting(find_waiting(crossing, old, shard), book);
    add_senders(crossing, old, shard, book);
    book.save(crossing.heirs[shard.id].tables);
  }
}

}  // namespace tw::change
