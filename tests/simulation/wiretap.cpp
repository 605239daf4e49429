#include "simulation/wiretap.hpp"

#include "link/messages.hpp"
#include "shard/worker/envelope.hpp"

namespace tw::simulation {

Wiretap::Wiretap(World& world) : world_(world) {
  world.cluster.wiretap = [this](ByteView frame) { hear(frame); };
}

std::optional<Wiretap::Carried> Wiretap::last_cleared(const std::vector<Carried>& parcels, Index clear) {
  const auto later = std::ranges::upper_bound(parcels, clear, {}, &Carried::through);
  return later == parcels.begin() ? std::nullopt : std::optional{*std::prev(later)};
}

Time Wiretap::last_fenced(ShardId receiver, ShardId sender) const {
  const auto found = fenced_at_.find({receiver, sender});
  return found == fenced_at_.end() ? Time::min() : found->second;
}

void Wiretap::hear(ByteView frame) {
  const shard::Envelope envelope = shard::Envelope::unpack(frame);
  if (!envelope.between_shards()) return;
  const auto [kind, to, from, sent, beacon, ends] = envelope;
  if (kind == shard::Envelope::Kind::link_control) {
    const auto control = from_bytes<link::Control>(frame);
    if (const auto* ack = std::get_if<link::Ack>(&control)) {
      if (ack->full && !ack->full->holds_link) fenced_at_[{from, to}] = world_.now();
      receipts_.push_back(
          {world_.now(), from, to, ack->receipt.position,
           last_cleared(carried_[{to, from, ack->session, ack->sender}], ack->receipt.clear)});
    }
    return;
  }
  const auto& channels =
      std::ranges::find(world_.shards()[from].outbound, to, &OutboundLinkSpec::to)->channels;
  const link::Parcel parcel = link::unpack_parcel(frame);
  if (!frame.empty() && !parcel.repays)
    carried_[{from, to, parcel.session, parcel.sender}].push_back({parcel.through, parcel.term});
  Claim claim{.time = world_.now(), .shard = from, .through = parcel.through, .term = parcel.term};
  const auto add = [&](std::uint32_t position, Tag tag, std::optional<std::uint64_t> content) {
    claim.channel = channels.at(position);
    claim.tag = tag;
    claim.content = content;
    claims_.push_back(claim);
  };
  history::scan_records(frame, [&](const history::Arrive& message) {
    add(message.channel, message.tag, fingerprint(message.payload));
  });
  for (const link::FrontierRun& run : parcel.frontiers) {
    for (std::uint32_t i = 0; i < run.count; ++i) add(run.first + i, run.frontier, std::nullopt);
  }
}

void Wiretap::check(const Claim& claim, const History& history) {
  const auto fail = [&](const char* checker, std::string_view what) {
    world_.outcome.fail(checker, "at {}, shard {} sent {} {} on {} (through entry {}), {}",
                        to_text(claim.time), claim.shard, claim.content ? "a message for" : "the frontier",
                        to_text(claim.tag), world_.shards()[claim.shard].channel_name(claim.channel),
                        claim.through, what);
  };
  if (history.safe_at(claim.through) > claim.time ||
      (claim.through > 0 && history.entries[claim.through - 1].entry.term > claim.term))
    fail("release", "before that entry was on a majority of disks");
  const std::vector<Sent>& sent = history.channels[claim.channel];
  if (claim.content) {
    const auto found = std::ranges::lower_bound(sent, claim.tag, std::less{}, &Sent::tag);
    if (found == sent.end() || found->tag != claim.tag || found->content != claim.content ||
        found->entry > claim.through)
      fail("P5 wire", "which its history does not have");
  } else {
    const auto next = std::ranges::upper_bound(sent, claim.through, {}, &Sent::entry);
    if (next != sent.end() && next->tag < claim.tag)
      fail("P5 frontiers", fmt::format("and entry {} has a message for {}", next->entry, to_text(next->tag)));
  }
}

void Wiretap::check_receipts(const ShardSpec& shard, const History& history) {
  std::map<ShardId, std::map<Index, Time>> saved_at;
  std::map<std::tuple<ShardId, Term, Index>, Time> parcels_saved_at;
  for (const Written& written : history.entries) {
    history::scan_batch(*written.entry.payload, [&](const history::LinkPosition& position) {
      parcels_saved_at.try_emplace({shard.inbound.at(position.link).from, position.term, position.index},
                                   written.safe_at);
      saved_at[shard.inbound.at(position.link).from].emplace(position.index, written.safe_at);
    });
  }
  for (const Receipt& receipt : receipts_) {
    if (receipt.shard != shard.id) continue;
    if (const std::optional<Carried>& parcel = receipt.cleared) {
      const auto saved = parcels_saved_at.find({receipt.sender, parcel->term, parcel->through});
      if (saved == parcels_saved_at.end() || saved->second > receipt.time)
        world_.outcome.fail("release",
                            "at {}, shard {} cleared entry {} of shard {}, whose messages it had not saved",
                            to_text(receipt.time), shard.id, parcel->through, receipt.sender);
    }
    if (receipt.position == 0) continue;
    const std::map<Index, Time>& positions = saved_at[receipt.sender];
    const auto saved = positions.lower_bound(receipt.position);
    if (saved != positions.end() && saved->second <= receipt.time) continue;
    world_.outcome.fail("release",
                        "at {}, shard {} acknowledged entry {} of shard {}, which it had not saved",
                        to_text(receipt.time), shard.id, receipt.position, receipt.sender);
  }
}

void Wiretap::count_backlogs(const std::vector<History>& histories) {
  std::set<std::string> reached;
  for (const Claim& claim : claims_) {
    if (!claim.content) continue;
    const Duration waited = claim.time - std::min(claim.time, histories[claim.shard].safe_at(claim.through));
    for (const Duration least :
         {std::chrono::seconds{1}, std::chrono::seconds{3}, std::chrono::seconds{10}}) {
      if (waited < least) break;
      reached.insert(fmt::format("reached: seeds where a {} shard sent a backlog over {} old",
                                 world_.shards()[claim.shard].realtime ? "realtime" : "bulk",
                                 to_text(least)));
    }
  }
  for (const std::string& what : reached) world_.count(what);
}

void Wiretap::check(const std::vector<History>& histories) {
  for (const Claim& claim : claims_) check(claim, histories[claim.shard]);
  for (const ShardSpec& shard : world_.shards()) check_receipts(shard, histories[shard.id]);
  const auto messages =
      std::ranges::count_if(claims_, [](const Claim& claim) { return claim.content.has_value(); });
  world_.count("checked: messages on the wire", messages);
  world_.count("checked: frontiers on the wire", claims_.size() - messages);
  count_backlogs(histories);
  world_.count("checked: acknowledgements on the wire", receipts_.size());
}

}  // namespace tw::simulation
