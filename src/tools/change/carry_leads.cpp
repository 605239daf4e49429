#include "change/crossing.hpp"
#include "shard/clock/lead_book.hpp"
#include "shard/clock/message_ages.hpp"

namespace tw::change {
namespace {

using Books = std::vector<shard::LeadBook>;  // By shard.

/// Links are numbered anew, so what was known of a link is kept for the channel of each waiting message.
void carry_lead(const Crossing& crossing, const Books& old_books, FederateId is, std::uint32_t input,
                Time due, bool retagged, shard::LeadBook& book) {
  const FederateId was = crossing.lineage.predecessor(is);
  const std::uint32_t old_input = was == none ? none : crossing.lineage.old_inputs(is)[input];
  if (old_input == none) return;
  const ShardSpec& old_shard = crossing.before.shard(was);
  const InputSpec& old_spec = crossing.before.federate(was).inputs[old_input];
  const InputSpec& spec = crossing.after.federate(is).inputs[input];
  const audit::Source& source = crossing.before.sources(was)[old_input];
  const Time made = due - (retagged ? spec : old_spec).delay.after;
  // The sender's book has those of what it had not sent yet.
  for (const shard::LeadBook::Found found :
       {old_books[old_shard.id].find(shard::link_of(old_shard, old_spec.channel), old_spec.channel, made),
        old_books[crossing.before.shard(source.sender).id].find(none, source.channel, made)}) {
    const Time through = due - spec.delay.after;
    if (found.by > Duration{}) book.add({.through = through, .by = found.by, .channel = spec.channel});
    if (found.may_be_more) book.add({.through = through, .channel = spec.channel});
  }
}

shard::LeadBook book_of(const Crossing& crossing, const Books& old_books, const ShardSpec& shard) {
  shard::LeadBook book;
  std::set<ShardId> old_shards;
  for (const FederateSpec& federate : shard.federates) {
    const FederateId was = crossing.lineage.predecessor(federate.id);
    if (was != none && !crossing.after.type(federate.id).outputs.empty())
      old_shards.insert(crossing.before.shard(was).id);
    if (crossing.after.type(federate.id).kind != abi::Kind::sink) continue;
    for (const history::InputSnapshot& input : crossing.heir(federate.id).inputs) {
      for (const history::QueuedMessage& message : input.queue)
        carry_lead(crossing, old_books, federate.id, input.input, message.tag.time, true, book);
    }
  }
  for (const Owed& owed : crossing.heirs[shard.id].owed) {
    carry_lead(crossing, old_books, shard.federates[owed.federate].id, owed.input, owed.message.tag.time,
               false, book);
  }
  // Clients are told these.
  for (const ShardId old_shard : old_shards) {
    for (const history::Lead& lead : old_books[old_shard].of_own_channels()) book.add(lead);
  }
  return book;
}

}  // namespace

void carry_leads(const Crossing& crossing) {
  Books old_books(crossing.still.shards.size());
  for (const SavedShard& saved : crossing.still.shards) {
    for (const history::Lead& lead : saved.tables.leads) old_books[saved.id].add(lead);
  }
  for (const ShardSpec& shard : crossing.after.plan().shards)
    crossing.heirs[shard.id].tables.leads = book_of(crossing, old_books, shard).all();
}

}  // namespace tw::change
