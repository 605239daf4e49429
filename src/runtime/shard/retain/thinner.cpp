#include <algorithm>
#include <boost/icl/interval_set.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <limits>

#include "history/batch.hpp"
#include "history/subscribers.hpp"
#include "shard/recover/round.hpp"

namespace tw::shard {
namespace {

constexpr Index never_needed = std::numeric_limits<Index>::max();

/// The first entry from which each thing's records are still needed.
struct Needs {
  Index round = 0;
  Index sinks = never_needed;
  std::vector<Index> federates;
  std::vector<Index> channels;
};

Needs needs_of(const ShardSpec& spec, const Round& round) {
  Needs needs{round.index, round.checkpoint.sinks_done + 1, std::vector(spec.federates.size(), never_needed),
              std::vector(spec.all_channels(), never_needed)};
  const auto need = [&](Channel channel, Index from) {
    needs.channels[channel] = std::min(needs.channels[channel], from);
  };
  for (const auto [federate, snapshot] : round.done.stragglers) {
    needs.federates.at(federate) = snapshot;
    for (const InputSpec& input : spec.federates[federate].inputs) need(input.channel, snapshot);
    for (const OutputSpec& output : spec.federates[federate].outputs) {
      for (std::uint32_t slot = 0; slot < output.width; ++slot) need(output.first_channel + slot, snapshot);
    }
  }
  for (std::size_t link = 0; link < spec.outbound.size(); ++link) {
    for (const Channel channel : spec.outbound[link].channels)
      need(channel, round.checkpoint.outbound.at(link).clear + 1);
  }
  const std::vector<SubscriberSpec> subscribed = history::subscribers_in(spec, round.checkpoint.settings);
  for (std::size_t each = 0; each < subscribed.size(); ++each)
    need(subscribed[each].channel, round.checkpoint.subscribers.at(each).index);
  return needs;
}

class Sieve {
 public:
  Sieve(const Needs& needs, Index index, const history::Reader& reader, history::Writer& kept)
      : needs_(needs), index_(index), reader_(reader), kept_(kept) {}

  void operator()(const history::Step& step) {
    if (needs(step.federate)) kept_.step(step.federate, step.tag, step.second_phase, step.consumed);
  }
  void operator()(const history::Emit& emit) {
    if (needs_.channels.at(emit.channel) > index_) return;
    history::Spot& spot = spots_[emit.payload.data()];
    spot = kept_.emit(emit.channel, emit.tag, emit.payload, &spot);
  }
  void operator()(const history::Arrive& arrive) {
    if (needs_.channels.at(arrive.channel) <= index_)
      spots_[arrive.payload.data()] = kept_.arrive(arrive.channel, arrive.tag, arrive.payload);
  }
  void operator()(const history::Effect& effect) {
    if (needs_.sinks <= index_)
      kept_.effect(effect.federate, effect.input, effect.tardy, effect.tag, effect.payload,
                   &spots_[effect.payload.data()]);
  }
  void operator()(const history::Timeouts& timeouts) {
    if (needs(timeouts.first.federate)) kept_.copy(reader_.last_note());
  }
  void operator()(const history::Level& /*for_stragglers*/) { kept_.copy(reader_.last_note()); }
  template <class Note>
  requires requires(Note note) { note.federate; }
  void operator()(const Note& note) {
    if (needs(note.federate)) kept_.copy(reader_.last_note());
  }

 private:
  [[nodiscard]] bool needs(std::uint32_t federate) const { return needs_.federates.at(federate) <= index_; }

  const Needs& needs_;
  Index index_;
  const history::Reader& reader_;
  history::Writer& kept_;
  /// Records that shared a payload go on sharing it, or thinning could make an entry larger.
  boost::unordered_flat_map<const std::uint8_t*, history::Spot> spots_;
};

}  // namespace

std::vector<history::Range> passed_between(const ShardSpec& spec, const Round& earlier, const Round& later) {
  const Needs before = needs_of(spec, earlier);
  const Needs after = needs_of(spec, later);
  boost::icl::interval_set<Index> passed;
  const auto compare = [&](Index from, Index to) {
    to = std::min(to, later.done.checkpoint);
    from = std::max<Index>(from, 1);
    if (from < to) passed += boost::icl::interval<Index>::right_open(from, to);
  };
  compare(before.sinks, after.sinks);
  for (std::size_t at = 0; at < before.federates.size(); ++at)
    compare(before.federates[at], after.federates[at]);
  for (std::size_t at = 0; at < before.channels.size(); ++at)
    compare(before.channels[at], after.channels[at]);
  std::vector<history::Range> ranges;
  for (const auto& stretch : passed) ranges.push_back({stretch.lower() - 1, stretch.upper() - 1});
  return ranges;
}

storage::Thinner make_thinner(const ShardSpec& spec, const Round& round) {
  return [needs = std::make_shared<const Needs>(needs_of(spec, round))](const storage::Entry& entry) {
    ByteView records = *entry.payload;
    const history::BatchHeader header = history::take_header(records);
    history::Writer kept;
    history::Reader reader{records};
    for (Sieve sieve{*needs, entry.index, reader, kept}; !reader.done();) reader.next(sieve);
    return kept.seal({header.sealed, std::max(header.round, needs->round), header.noted});
  };
}

}  // namespace tw::shard
