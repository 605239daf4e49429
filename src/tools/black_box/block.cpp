#include "black_box/block.hpp"

namespace tw::black_box {
namespace {

template <class Record, class... Kinds>
concept OneOf = (std::same_as<Record, Kinds> || ...);

template <class Note>
concept AboutOneFederate =
    OneOf<Note, history::Timeout, history::Tardy, history::Stamp, history::Overrun, history::MaxwaitChange,
          history::EndOfStream, history::Skip, history::StopRequest, history::Quarantine, history::Release,
          history::Snapshot, history::Rebind, history::Switch, history::old::NewCode, history::Saved,
          history::Tenure, history::NewSettings, history::Dropped, history::old::CodeSpans, history::Queued>;

template <class Note>
concept AboutAllFederates =
    OneOf<Note, history::Resume, history::StopAt, history::Gap, history::Bearing, history::Passage,
          history::Stall, history::Holding, history::Move, history::Absence>;

bool is_set(const std::vector<std::uint8_t>& flags, std::uint32_t id) {
  return id < flags.size() && flags[id] != 0;
}

}  // namespace

storage::Entry entry_at(storage::LogReader& log, Index index) {
  log.seek(index);
  std::optional<storage::Entry> entry = log.next();
  if (!entry) throw Error("the log ends before entry {}", index);
  return std::move(*entry);
}

Members joined(const Members& some, const Members& more) {
  Members all;
  std::ranges::set_union(some, more, std::back_inserter(all));
  return all;
}

Members without(const Members& all, const Members& some) {
  Members rest;
  std::ranges::set_difference(all, some, std::back_inserter(rest));
  return rest;
}

Members in_both(const Members& some, const Members& others) {
  Members both;
  std::ranges::set_intersection(some, others, std::back_inserter(both));
  return both;
}

Members members_of(const ShardSpec& shard, const std::vector<bool>& is_chosen) {
  Members members;
  for (std::uint32_t federate = 0; federate < shard.federates.size(); ++federate) {
    if (is_chosen[shard.federates[federate].id]) members.push_back(federate);
  }
  return members;
}

class Sieve::Pass {
 public:
  Pass(Sieve& sieve, const history::Reader& reader, Block& block)
      : sieve_(sieve), reader_(reader), block_(block) {}

  void operator()(const history::ClockReading& reading) { clock_ = reading.now; }
  void operator()(const history::Step& step) {
    if (!keeps(step.federate)) return;
    out().step(step.federate, step.tag, step.second_phase, step.consumed);
    Members& stepped = block_.label.stepped;
    const auto place = std::ranges::lower_bound(stepped, step.federate);
    if (place == stepped.end() || *place != step.federate) stepped.insert(place, step.federate);
  }
  void operator()(const history::RoundDone& done) {
    std::ranges::copy_if(done.stragglers, std::back_inserter(block_.label.stragglers),
                         [this](const history::Straggler& each) { return keeps(each.federate); });
  }
  void operator()(const history::Emit& emit) {
    if (is_set(sieve_.keeps_channel_, emit.channel)) out().emit(emit.channel, emit.tag, emit.payload);
  }
  void operator()(const history::Arrive& arrive) {
    if (is_set(sieve_.keeps_channel_, arrive.channel))
      out().arrive(arrive.channel, arrive.tag, arrive.payload);
  }
  void operator()(const history::Effect& effect) {
    if (keeps(effect.federate))
      out().effect(effect.federate, effect.input, effect.tardy, effect.tag, effect.payload);
  }

  template <AboutAllFederates Note>
  void operator()(const Note& /*note*/) {
    out().copy(reader_.last_note());
  }

  template <AboutOneFederate Note>
  void operator()(const Note& note) {
    if (!keeps(note.federate)) return;
    if constexpr (std::same_as<Note, history::Timeout>) {
      out().note(note);
    } else {
      out().copy(reader_.last_note());
    }
    if constexpr (OneOf<Note, history::Timeout, history::Tardy, history::Quarantine>)
      block_.has_incident = true;
    if constexpr (std::same_as<Note, history::old::NewCode>) need(note.federate, note.code);
    if constexpr (std::same_as<Note, history::Switch>) need(note.federate, note.binding.module);
    if constexpr (std::same_as<Note, history::Snapshot>) {
      need(note.federate, note.schedule.current.module);
      if (note.tenure && !note.is_vacant())
        block_.label.seats.push_back({note.tenure->holder, note.federate});
    }
    if constexpr (std::same_as<Note, history::Tenure>) {
      block_.label.seats.push_back({note.holder, note.federate});
      block_.has_incident |= note.sign == Sign::forced || note.sign == Sign::expired;
    }
  }

  /// No replay needs the tables that can be large.
  void operator()(history::Checkpoint checkpoint) {
    checkpoint.sessions.clear();
    checkpoint.known_ids.clear();
    checkpoint.sequences.clear();
    checkpoint.totals.clear();
    checkpoint.absences.clear();
    checkpoint.edition = {};
    out().note(checkpoint);
    block_.label.starts_round = true;
  }

 private:
  [[nodiscard]] bool keeps(std::uint32_t federate) const { return is_set(sieve_.keeps_federate_, federate); }

  void need(std::uint32_t federate, CodeId module) {
    if (module != unknown_code && is_set(sieve_.is_rerun_, federate)) block_.codes.insert(module);
  }

  history::Writer& out() {
    if (clock_) sieve_.kept_.clock(*clock_);
    clock_.reset();
    return sieve_.kept_;
  }

  Sieve& sieve_;
  const history::Reader& reader_;
  Block& block_;
  std::optional<Time> clock_;  // Not written yet.
};

Sieve::Sieve(const ShardSpec& shard, const Members& federates)
    : keeps_federate_(shard.federates.size()),
      is_rerun_(shard.federates.size()),
      keeps_channel_(shard.all_channels()) {
  for (const std::uint32_t federate : federates) {
    keeps_federate_.at(federate) = 1;
    is_rerun_[federate] = shard.types[shard.federates[federate].type].kind == abi::Kind::federate ? 1 : 0;
    for (const InputSpec& input : shard.federates[federate].inputs) keeps_channel_[input.channel] = 1;
    for (const OutputSpec& output : shard.federates[federate].outputs)
      std::fill_n(keeps_channel_.begin() + output.first_channel, output.width, 1);
  }
}

Block Sieve::sift(ByteView batch) {
  Block block;
  const history::BatchHeader header = history::take_header(batch);
  kept_.clear();
  history::Reader reader{batch};
  for (Pass pass{*this, reader, block}; !reader.done();) reader.next(pass);
  block.bytes = block.batches.emplace_back(kept_.seal(header)).size();
  return block;
}

BlockMaker::BlockMaker(const ShardSpec& shard, Members federates, WallTime origin, std::size_t most_bytes)
    : federates_(std::move(federates)), sieve_(shard, federates_), origin_(origin), most_bytes_(most_bytes) {}

void BlockMaker::add(const storage::Entry& entry, std::deque<Block>& blocks) {
  if (entry.thin) return;
  Block one = sieve_.sift(*entry.payload);
  const WallTime sealed = origin_ + header_of(*entry.payload).sealed;
  if (std::exchange(next_, entry.index + 1) != entry.index || blocks.empty() || one.label.starts_round ||
      blocks.back().bytes >= most_bytes_)
    blocks.push_back({{entry.index, entry.index, {sealed, sealed}, one.label.starts_round, federates_}});
  Block& block = blocks.back();
  block.label.last = entry.index;
  block.label.sealed = {std::min(block.label.sealed.from, sealed), std::max(block.label.sealed.to, sealed)};
  std::ranges::move(one.label.seats, std::back_inserter(block.label.seats));
  std::ranges::move(one.label.stragglers, std::back_inserter(block.label.stragglers));
  block.label.stepped = joined(block.label.stepped, one.label.stepped);
  block.batches.push_back(std::move(one.batches.front()));
  block.bytes += one.bytes;
  block.codes.merge(one.codes);
  block.has_incident |= one.has_incident;
}

}  // namespace tw::black_box
