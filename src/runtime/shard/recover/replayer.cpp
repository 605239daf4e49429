#include "shard/recover/replayer.hpp"

#include <limits>

#include "base/overloaded.hpp"
#include "order/code.hpp"
#include "order/replay_prefetcher.hpp"
#include "order/snapshot.hpp"

namespace tw::shard {
namespace {

template <class Record>
concept Replayed = std::is_invocable_v<order::Replay&, const Record&>;

}  // namespace

Replayer::Replayer(const ShardSpec& spec, const abi::Catalog& catalog, Shelf& shelf, const Round& round,
                   const order::Barred& barred, CodeStore* codes)
    : catalog_(catalog),
      shelf_(shelf),
      state_(spec, catalog, shelf, barred, codes),
      tables_(spec),
      replay_(state_),
      round_(round.index),
      checkpoint_(round.done.checkpoint),
      next_(round.replay_from()),
      wake_from_(spec.federates.size(), checkpoint_) {
  for (const history::Straggler& straggler : round.done.stragglers)
    wake_from_.at(straggler.federate) = straggler.snapshot;
  for (std::size_t federate = 0; federate < wake_from_.size(); ++federate) {
    if (wake_from_[federate] > 0) state_.members[federate].health = order::Health::dormant;
  }
  for (const history::Quarantine& note : round.checkpoint.quarantined) {
    if (order::blames_state(note)) state_.written_off.insert(note.federate);
  }
  // Stragglers start before the checkpoint, and their timers must already know the gaps.
  for (const history::Gap& gap : round.checkpoint.gaps) state_.add_gap(gap);
}

Replayer::Replayer(const ShardSpec& spec, const abi::Catalog& catalog, Shelf& shelf,
                   const std::vector<bool>& chosen, Index first, CodeStore* codes)
    : catalog_(catalog),
      shelf_(shelf),
      state_(spec, catalog, shelf, {}, codes),
      tables_(spec),
      replay_(state_),
      knows_gaps_(first == 1),
      next_(first),
      checks_(true) {
  for (std::size_t federate = 0; federate < spec.federates.size(); ++federate) {
    wake_from_.push_back(chosen[federate] ? 0 : std::numeric_limits<Index>::max());
    if (first > 1 || !chosen[federate]) state_.members[federate].health = order::Health::dormant;
  }
}

std::function<std::unique_ptr<Replayer>()> Replayer::maker_for(
    std::span<const std::uint32_t> federates) const {
  // A round that never comes: nobody else wakes, and whatever is thinned keeps the records of stragglers.
  constexpr Index never = std::numeric_limits<Index>::max();
  Round round{.index = never, .done = {.checkpoint = never}, .checkpoint = {.gaps = state_.gaps}};
  for (const std::uint32_t federate : federates)
    round.done.stragglers.push_back({federate, tables_.last_snapshots[federate]});
  return [&spec = state_.spec, &catalog = catalog_, &shelf = shelf_, codes = state_.codes, round,
          written_off = state_.written_off] {
    auto made = std::make_unique<Replayer>(spec, catalog, shelf, round, order::Barred{}, codes);
    made->state_.written_off = written_off;
    return made;
  };
}

bool Replayer::can_use(const storage::Entry& entry) const {
  return !entry.thin || (entry.index < checkpoint_ && header_of(entry).round <= round_);
}

auto Replayer::reader() {
  return Overloaded{[this](const storage::Entry& entry) { run(entry); },
                    [this](const history::Snapshot& snapshot) { replay_(snapshot); },
                    [](const DecodeError& error) { throw error; }};
}

void Replayer::feed(const storage::Entry& entry) {
  last_term_ = entry.term;
  joiner_.pass(entry, reader());
  ++next_;
}

void Replayer::finish() { joiner_.flush(reader()); }

void Replayer::go_on_after(Index last, Term term) {
  state_.forget_leader();
  next_ = last + 1;
  last_term_ = term;
}

void Replayer::measure_states() {
  Bytes saved;
  for (std::uint32_t federate = 0; federate < state_.members.size(); ++federate) {
    const order::Member& member = state_.members[federate];
    if (tables_.last_snapshots[federate] != 0 || member.type->kind != abi::Kind::federate ||
        member.health != order::Health::sound)
      continue;
    if (!member.instance && state_.made_by[federate] == unknown_code)
      order::require_instance(state_, federate);
    if (!member.instance) continue;
    saved.clear();
    if (const auto failure = state_.attempt(federate, [&] { member.instance->save(saved); }))
      state_.mark_broken(federate, member.floor, std::string{order::save_failure} + failure->reason);
    tables_.state_bytes[federate] = saved.size();
  }
}

void Replayer::run(const storage::Entry& entry) {
  const Overloaded visit{
      [&](const history::Release& release) {
        replay_(release);
        if (state_.broken.contains(release.federate))
          findings_.released.emplace_back(release.federate, entry.index);
      },
      [&](const history::Snapshot& snapshot) {
        tables_.last_snapshots.at(snapshot.federate) = entry.index;
        tables_.state_bytes[snapshot.federate] = snapshot.state.size();
        if (knows_gaps_ && entry.index >= wake_from_[snapshot.federate]) replay_(snapshot);
      },
      [&](const history::SnapshotMark& mark) {
        // A recovery waits only for one that its round names, which is sure to be whole.
        const Index from = wake_from_.at(mark.federate);
        if (checks_ ? knows_gaps_ && entry.index >= from : entry.index == from) joiner_.expect(mark);
      },
      [&](const history::SnapshotEnd& end) {
        if (end.mark <= tables_.last_snapshots.at(end.federate)) return;
        tables_.last_snapshots[end.federate] = end.mark;
        tables_.state_bytes[end.federate] = end.state_bytes;
      },
      [&](const history::Checkpoint& checkpoint) {
        order::restore_tables(state_, checkpoint);
        tables_.restore(checkpoint);
        knows_gaps_ = true;
      },
      [&](const history::LinkPosition& position) { tables_.inbound.at(position.link) = position; },
      [&](const history::Arrive& arrive) {
        Tag& next = tables_.next_arrivals.at(arrive.channel - first_import_);
        next = std::max(next, arrive.tag.next());
        replay_(arrive);
      },
      [&](const history::Overtaken& lack) { tables_.overtaken.at(lack.link) = lack.ranges; },
      [&](const history::Session& session) { tables_.apply(session); },
      [&](const history::SubscriberPosition& position) {
        tables_.subscribers.at(position.subscriber) = position.cursor;
      },
      [&](const history::Lease& lease) { tables_.lease = lease; },
      [&](const history::Move& move) { tables_.roster = move.roster; },
      [&](const history::Remake& remake) { tables_.remake = remake; },
      [&](const history::NewCode& move) {
        if (state_.made_by.at(move.federate) != unknown_code) tables_.moved_at[move.federate] = entry.index;
        replay_(move);
      },
      [&](const history::SinksDone& done) { tables_.sinks_done = done.index; },
      [&](const Replayed auto& record) { replay_(record); }};
  ByteView records = *entry.payload;
  history::take_header(records);
  order::ReplayPrefetcher prefetcher{state_, records};
  for (history::Reader reader{records}; !reader.done(); reader.next(visit)) prefetcher.step_on();
  replay_.end_batch();
  look_at_quarantines();
}

void Replayer::look_at_quarantines() {
  if (state_.codes == nullptr) return;
  for (const auto& [federate, note] : state_.quarantined) {
    if (!state_.written_off.contains(federate) && order::blames_state(note) &&
        state_.made_by[federate] != order::own_code(state_, federate))
      findings_.to_write_off.insert(federate);
  }
}

}  // namespace tw::shard
