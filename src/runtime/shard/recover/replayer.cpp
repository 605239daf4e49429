#include "shard/recover/replayer.hpp"

#include <limits>

#include "base/overloaded.hpp"
#include "order/snapshot.hpp"

namespace tw::shard {
namespace {

template <class Record>
concept Replayed = std::is_invocable_v<order::Replay&, const Record&>;
template <class Record>
concept Checked = std::is_invocable_v<order::EffectCheck&, const Record&>;
template <class Record>
concept OfFederates = Replayed<Record> || Checked<Record>;

}  // namespace

Replayer::Replayer(const ShardSpec& spec, const abi::Catalog& catalog, Shelf& shelf, const Round& round,
                   const order::Barred& barred, CodeStore* codes)
    : state_(spec, catalog, shelf, barred, codes),
      tables_(spec),
      replay_(state_, order::Replay::Purpose::recover),
      round_(round.index),
      checkpoint_(round.done.checkpoint),
      knows_readers_(checkpoint_ == 0),
      next_(round.replay_from()),
      wake_from_(spec.federates.size(), checkpoint_) {
  for (const history::Straggler& straggler : round.done.stragglers)
    wake_from_.at(straggler.federate) = straggler.snapshot;
  for (std::size_t federate = 0; federate < wake_from_.size(); ++federate) {
    if (wake_from_[federate] > 0) state_.members[federate].health = order::Health::dormant;
  }
  // Stragglers start before the checkpoint, and their timers must already know the gaps.
  for (const history::Gap& gap : round.checkpoint.gaps) state_.add_gap(gap);
}

Replayer::Replayer(const ShardSpec& spec, const abi::Catalog& catalog, Shelf& shelf,
                   const std::vector<bool>& chosen, Index first, CodeStore* codes)
    : state_(spec, catalog, shelf, {}, codes),
      tables_(spec),
      replay_(state_),
      check_(std::make_unique<order::EffectCheck>(state_)),
      knows_gaps_(first == 1),
      knows_readers_(first == 1),
      next_(first) {
  for (std::size_t federate = 0; federate < spec.federates.size(); ++federate) {
    wake_from_.push_back(chosen[federate] ? 0 : std::numeric_limits<Index>::max());
    if (first > 1 || !chosen[federate]) state_.members[federate].health = order::Health::dormant;
  }
}

bool Replayer::can_use(const storage::Entry& entry) const {
  if (!entry.thin) return true;
  ByteView batch = *entry.payload;
  return entry.index < checkpoint_ && history::take_header(batch).round <= round_;
}

void Replayer::feed(const storage::Entry& entry) {
  released_.clear();
  last_term_ = entry.term;
  ByteView batch = *entry.payload;
  last_sealed_ = history::take_header(batch).sealed;
  batch = translator_.translate(batch);
  replay_.begin_batch(batch);
  const Overloaded visit{
      [&](const history::Release& release) {
        replay_(release);
        if (state_.broken.contains(release.federate)) released_.push_back(release.federate);
      },
      [&](const history::Snapshot& snapshot) {
        tables_.last_snapshots.at(snapshot.federate) = entry.index;
        if (knows_gaps_ && entry.index >= wake_from_[snapshot.federate]) replay_(snapshot);
      },
      [&](const history::Checkpoint& checkpoint) {
        // A gap that was logged before the first checkpoint would shut the earlier ones out.
        if (!knows_gaps_) state_.gaps.clear();
        order::restore_tables(state_, checkpoint);
        tables_.restore(checkpoint);
        knows_gaps_ = true;
        knows_readers_ = entry.index >= checkpoint_;
      },
      [&](const history::LinkPosition& position) { tables_.inbound.at(position.link) = position; },
      [&](const history::Arrive& arrive) {
        Tag& next = tables_.next_arrivals.at(arrive.channel - first_import_);
        next = std::max(next, arrive.tag.next());
        replay_(arrive);
      },
      [&](const history::Overtaken& lack) { tables_.overtaken.at(lack.link) = lack.ranges; },
      [&](const history::Resume& resume) { tables_.sessions_listed &= resume.lists_sessions; },
      [&](const history::Session& session) { tables_.apply(session); },
      [&](const history::Published& more) { tables_.apply(more); },
      [&](const history::SubscriberPosition& position) {
        if (knows_readers_) tables_.apply(position);
      },
      [&](const history::Cut& cut) {
        if (knows_readers_) tables_.apply(cut);
      },
      [&](const history::Held& held) { tables_.held = held; },
      [&](const history::Absence& absence) { tables_.absences.apply(absence); },
      [&](const history::Claim& claim) { tables_.apply(claim); },
      [&](const history::ShardSettings& settings) {
        tables_.settings = settings;
        if (knows_readers_) tables_.follow_subscribers(entry.index);
      },
      [&](const history::Edition& edition) { tables_.edition = edition; },
      [&](const NodeList& nodes) { tables_.nodes = nodes; },
      [&](const history::Level& raised) { tables_.level = raised.level; },
      [&](const history::Lease& lease) { tables_.lease = lease; },
      [&](const history::Remake& remake) { tables_.remake = remake; },
      [&](const history::Stops& stops) { tables_.stops = stops; },
      [&](const history::SinksDone& done) {
        tables_.sinks_done = done.index;
        tables_.totals.apply(done.totals);
        if (done.places.through > 0) tables_.sink_places = done.places;
      },
      [&]<OfFederates Record>(const Record& record) {
        if constexpr (Checked<Record>) {
          if (check_) (*check_)(record);
        }
        if constexpr (Replayed<Record>) replay_(record);
        if constexpr (std::is_same_v<Record, history::Step>) {
          if (check_) check_->stepped(replay_.effects());
        }
      }};
  history::scan_records(batch, visit);
  replay_.end_batch();
  if (check_) check_->end_batch();
  ++next_;
}

std::vector<history::Rebind> Replayer::finish() {
  std::vector<history::Rebind> rebinds = translator_.finish(state_.codes);
  for (const history::Rebind& note : rebinds) replay_(note);
  return rebinds;
}

}  // namespace tw::shard
