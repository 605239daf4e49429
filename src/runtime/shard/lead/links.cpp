#include "shard/lead/links.hpp"

#include "base/overloaded.hpp"
#include "history/room.hpp"

namespace tw::shard {
namespace {

/// Nothing that the shard has emitted is tagged later.
Time furthest_floor(const order::State& state) {
  Time furthest{};
  for (const order::Member& member : state.members) furthest = std::max(furthest, member.floor.time);
  return furthest;
}

}  // namespace

Links::Links(const LeaderParts& parts, order::Engine& engine, Tables& tables, Term term, link::Epoch epoch,
             ClockLog& clocks, std::function<void(std::string)> halt)
    : parts_(parts),
      frontiers_(engine.frontiers()),
      clocks_(clocks),
      halt_(std::move(halt)),
      exports_(parts.spec, term, epoch, furthest_floor(parts.state), tables.outbound, *this) {
  link::Wire& wire = *this;
  for (std::uint32_t link = 0; link < parts.spec.inbound.size(); ++link) {
    const InboundLinkSpec& spec = parts.spec.inbound[link];
    const auto next_tags = std::span{tables.next_arrivals}.subspan(
        spec.first_channel - parts.spec.own_channels(), spec.imports.size());
    inbound_.try_emplace(spec.from, parts.spec, link, epoch, tables.inbound[link], next_tags,
                         tables.overtaken[link], engine, wire);
  }
}

link::Inbound& Links::inbound_from(ShardId shard) {
  const auto found = inbound_.find(shard);
  if (found == inbound_.end()) throw DecodeError("the plan has no link from that shard");
  return found->second;
}

link::Outbound& Links::outbound_to(ShardId shard) {
  link::Outbound* link = exports_.find(shard);
  if (link == nullptr) throw DecodeError("the plan has no link to that shard");
  return *link;
}

void Links::receive(WorkerAddress from, const Envelope& envelope, ByteView message, Duration now) {
  if (envelope.kind == Envelope::Kind::parcel) {
    // Nothing is sealed while the disk stalls. Its sender has it still, and the link starts over as after a
    // loss.
    if (parts_.gate.batch().size() >= history::batch_bytes_for_parcels) return;
    const link::Parcel parcel = link::unpack_parcel(message);
    if (parcel.backup != 0) [[unlikely]]
      before_marked_parcel(parcel.backup);
    const history::Passage passage = clocks_.passage(from, envelope.sent);
    return inbound_from(envelope.from).receive(from, parcel, message, passage, now);
  }
  std::visit(
      Overloaded{[&](const link::Hello& hello) { inbound_from(envelope.from).receive(from, hello, now); },
                 [&](const link::Ahead& ahead) { inbound_from(envelope.from).receive(ahead); },
                 [&](const link::Subscribe& subscribe) {
                   outbound_to(envelope.from).receive(from, subscribe, parts_.log, now);
                 },
                 [&](const link::Ack& ack) { outbound_to(envelope.from).receive(ack, now); }},
      from_bytes<link::Control>(message));
}

void Links::reconnected(WorkerAddress peer, Duration now) {
  for (auto& [shard, link] : inbound_) link.reconnected(peer, now);
}

std::vector<ShardId> Links::unheard(Duration now) const {
  std::vector<ShardId> shards;
  for (const auto& [shard, link] : inbound_) {
    if (!link.in_touch()) shards.push_back(shard);
  }
  for (const link::Outbound& link : exports_.links()) {
    if (!link.in_touch(now)) shards.push_back(link.spec().to);
  }
  return shards;
}

void Links::sealed(Index index) {
  for (auto& [shard, link] : inbound_) link.sealed(index);
}

Duration Links::poll(Duration now) {
  Duration wake = exports_.poll(parts_.log, frontiers_, now);
  const bool stopping = parts_.state.stop && parts_.engine.now() > parts_.state.stop->time;
  for (auto& [shard, link] : inbound_) {
    wake = std::min(wake, link.poll(parts_.gate.released(), stopping, now));
  }
  return wake;
}

bool Links::catch_up(Duration now) {
  bool worked = exports_.catch_up(parts_.log);
  // Federates wait for that backlog, and for the shard's own. Overtaken messages are tardy in any case.
  const order::Engine& engine = parts_.engine;
  const bool contested = exports_.has_backlog() || engine.backlog_front() != forever ||
                         engine.horizon() < engine.now() - link::long_outage;
  if (repayments_share_.takes_turn(contested)) worked |= exports_.repay(parts_.log, now);
  if (contested) return worked;
  for (auto& [shard, link] : inbound_) worked |= link.invite_repayment();
  return worked;
}

void Links::send(WorkerAddress to, ShardId shard, const link::Control& control) {
  frame_.clear();
  Envelope{Envelope::Kind::link_control, shard, parts_.spec.id}.pack(frame_);
  encode(frame_, control);
  parts_.copy.counters.progress_bytes += frame_.size();
  parts_.network.send(to, frame_, nullptr);
}

void Links::send(WorkerAddress to, ShardId shard, const link::Parcel& parcel, ByteView messages) {
  frame_.clear();
  Envelope{Envelope::Kind::parcel, shard, parts_.spec.id, clocks_.now()}.pack(frame_);
  link::pack(frame_, parcel);
  parts_.copy.counters.progress_bytes += frame_.size();
  parts_.copy.counters.data_bytes += messages.size();
  if (const auto back = inbound_.find(shard); back != inbound_.end()) back->second.offer_company();
  parts_.network.send(to, frame_,
                      messages.empty() ? nullptr : std::make_shared<const Bytes>(copy_of(messages)));
}

void Links::tell_anchor(Index entry, std::optional<std::uint64_t>& told, history::Writer& messages) {
  clocks_.ages().tell(entry, told, messages);
}

void Links::hear_anchor(std::uint32_t link, const history::Anchor& anchor) {
  clocks_.ages().hear(link, anchor);
}

void Links::found_behind(std::string evidence) {
  // A deposed leader is behind as well, and harmlessly. Only one that can still commit has lost data.
  parts_.after_fresh_commit(
      [this, evidence = std::move(evidence)] { halt_("its disk is out of date: " + evidence); });
}

}  // namespace tw::shard
