#include "simulation/heard_frontiers.hpp"

#include "shard/envelope.hpp"

namespace tw::simulation {

using shard::Envelope;

HeardFrontiers::HeardFrontiers(World& world) : world_(world) {
  world.cluster.arrival_tap = [this](ByteView frame) {
    const Envelope envelope = Envelope::unpack(frame);
    if (envelope.kind == Envelope::Kind::parcel)
      on_parcel(envelope.to, envelope.from, link::unpack_parcel(frame));
  };
  world.cluster.wiretap = [this, other_tap = std::move(world.cluster.wiretap)](ByteView frame) {
    other_tap(frame);
    const Envelope envelope = Envelope::unpack(frame);
    if (envelope.kind != Envelope::Kind::link_control) return;
    const auto control = from_bytes<link::Control>(frame);
    if (const auto* ack = std::get_if<link::Ack>(&control)) on_ack(envelope.from, envelope.to, ack->session);
  };
}

void HeardFrontiers::on_parcel(ShardId to, ShardId from, const link::Parcel& parcel) {
  Session& session = sessions_[{to, from, parcel.session}];
  if (parcel.serial <= session.serial) return;
  session.broken |= parcel.serial != ++session.serial || (parcel.overtaken && !parcel.overtaken->empty());
  if (session.broken) return;
  for (const link::FrontierRun& run : parcel.frontiers) {
    for (std::uint32_t i = 0; i < run.count; ++i)
      session.unconfirmed.emplace_back(run.first + i, Heard{world_.now(), run.frontier});
  }
}

void HeardFrontiers::on_ack(ShardId to, ShardId from, link::SessionId id) {
  for (const auto& [place, heard] : std::exchange(sessions_[{to, from, id}].unconfirmed, {})) {
    std::vector<Heard>& so_far = heard_[{to, id.receiver, from, place}];
    if (so_far.empty() || so_far.back().frontier < heard.frontier) so_far.push_back(heard);
  }
}

Time HeardFrontiers::all_known_at(const ShardSpec& shard, link::Epoch epoch, Tag tag) const {
  Time latest = Time::min();
  for (const InboundLinkSpec& link : shard.inbound) {
    for (std::uint32_t place = 0; place < link.imports.size(); ++place) {
      const auto all = heard_.find({shard.id, epoch, link.from, place});
      if (all == heard_.end()) return forever;
      const auto first = std::ranges::lower_bound(all->second, tag, std::less{}, &Heard::frontier);
      if (first == all->second.end()) return forever;
      latest = std::max(latest, first->time);
    }
  }
  return latest;
}

}  // namespace tw::simulation
