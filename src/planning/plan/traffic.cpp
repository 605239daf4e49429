#include "plan/traffic.hpp"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cmath>

#include "plan/beat.hpp"
#include "plan/lanes.hpp"

namespace tw::plan {
namespace {

// Guesses where the file says nothing.
constexpr double least_rate = 1;
constexpr double list_length = 16;
constexpr double least_list_bytes = 256;  // A list of small things is usually a picture or a scan.

/// What a step costs besides, if few others are at its tag: its place in the calendar, and cold caches.
constexpr double lone_step_events = 6;
/// Up to this many federates on one beat are all lone, since they are spread over shards.
constexpr double few_on_a_beat = 8;

/// The encoded size of the subtree at `position`, which is moved past it.
double encoded_size(const Schema& schema, std::size_t& position) {
  if (position >= schema.nodes.size()) return 0;
  const Schema::Node& node = schema.nodes[position++];
  switch (node.kind) {
    using enum Schema::Kind;
    case boolean:
    case i8:
    case u8:
      return 1;
    case i16:
    case u16:
      return 2;
    case i32:
    case u32:
    case f32:
      return 4;
    case i64:
    case u64:
    case f64:
    case duration:
      return 8;
    case string:
      return list_length;
    case list:
      return std::max(least_list_bytes, list_length * encoded_size(schema, position));
    case optional:
      return 1 + encoded_size(schema, position) / 2;
    case array:
      return node.count * encoded_size(schema, position);
    case record:
      break;
  }
  double size = 0;
  for (std::uint32_t field = 0; field < node.count; ++field) size += encoded_size(schema, position);
  return size;
}

/// Follows the beats of timers and ingress ports through the graph.
class Estimate {
 public:
  explicit Estimate(const Topology& topology)
      : topology_(topology),
        has_deadline_(find_deadline_paths(topology)),
        written_(topology.ports()),
        stepped_(topology.size()),
        traffic_{.flows = std::vector<Traffic::Flow>(topology.ports()),
                 .steps = std::vector<double>(topology.size()),
                 .load = std::vector<double>(topology.size())} {
    for (const abi::TypeInfo& type : topology.federation.types) {
      std::vector<double>& of_type = sizes_.emplace_back();
      for (const abi::PortInfo& output : type.outputs) {
        std::size_t position = 0;
        of_type.push_back(encoded_size(output.schema, position));
      }
    }
    for (const FederateDecl& federate : topology.federation.federates) {
      source_tags_ +=
          std::reduce(federate.output_rates.begin(), federate.output_rates.end(), 1.0 * federate.rate);
      for (const TimerSpec& timer : federate.timers) source_tags_ += Beat::of(timer).rate;
    }
  }

  /// Returns whether any of its outputs has changed.
  bool visit(FederateId id) {
    const FederateDecl& federate = topology_.federate(id);
    double load = 0;
    for (const ConnectionId wire : topology_.incoming(id))
      load += traffic_.flows[topology_.port(topology_.connection(wire))].messages;
    const Beat triggered = triggering(id, {.inputs = ~abi::Mask{}, .timers = ~abi::Mask{}}).all;
    double scheduled = 0;
    bool changed = false;
    const std::vector<OutputTriggers>& outputs = topology_.triggers(id);
    for (std::size_t output = 0; output < outputs.size(); ++output) {
      const PortId port = topology_.port(id, output);
      const Beat beat = guess_output(id, output);
      if (outputs[output].actions() != 0) scheduled = std::max(scheduled, beat.rate);
      changed |= std::exchange(written_[port], beat).rate != beat.rate;
      const double slots = std::max(1U, federate.output_widths[output]);
      traffic_.flows[port] = {.messages = std::max(least_rate, beat.rate) / slots,
                              .tags = std::max(least_rate, beat.fastest),
                              .bytes = sizes_[federate.type][output]};
      load += slots * traffic_.flows[port].events();
    }
    stepped_[id] = scheduled > 0 ? triggered.unrelated(id).id : triggered.id;
    traffic_.steps[id] = std::max(least_rate, triggered.rate) + scheduled;
    traffic_.load[id] = load + traffic_.steps[id] * (1 + static_cast<double>(federate.cost / one_event));
    return changed;
  }

  Traffic finish() {
    boost::unordered_flat_map<std::uint64_t, double> sharing;
    for (const std::uint64_t beat : stepped_) ++sharing[beat];
    for (FederateId id = 0; id < topology_.size(); ++id) {
      if (!has_deadline_[id]) continue;
      traffic_.load[id] +=
          traffic_.steps[id] * lone_step_events * std::min(1.0, few_on_a_beat / sharing[stepped_[id]]);
    }
    return std::move(traffic_);
  }

 private:
  struct Triggering {
    Beat all;
    double largest = 0;  // The rate of any one trigger.
  };

  Beat guess_output(FederateId id, std::size_t output) {
    const FederateDecl& federate = topology_.federate(id);
    const OutputTriggers& triggers = topology_.triggers(id)[output];
    auto [beat, largest] = triggering(id, {.inputs = triggers.inputs(), .timers = triggers.timers()});
    if (triggers.actions() != 0) beat = beat.unrelated(id);
    if (output < federate.output_rates.size() && federate.output_rates[output] > 0)
      return beat.with_rate(federate.output_rates[output], id);
    // Actions that schedule each other keep a pace that no plan can see.
    if (beat.rate == 0 && triggers.deferred.actions != 0) return beat.with_rate(federate.rate, id);
    // It may answer each trigger, or keep to the pace of one. Between the two, this is the least wrong.
    if (beat.rate > largest) beat.rate = std::sqrt(beat.rate * largest);
    return beat;
  }

  Triggering triggering(FederateId id, abi::Triggers triggers) {
    const FederateDecl& federate = topology_.federate(id);
    if (topology_.type(id).kind == abi::Kind::ingress)
      return {Beat{}.with_rate(federate.rate, id), static_cast<double>(federate.rate)};
    beats_.clear();
    for (std::size_t timer = 0; timer < federate.timers.size(); ++timer) {
      if ((triggers.timers & abi::bit(timer)) != 0) beats_.push_back(Beat::of(federate.timers[timer]));
    }
    for (const ConnectionId incoming : topology_.incoming(id)) {
      const Connection& wire = topology_.connection(incoming);
      if ((triggers.inputs & abi::bit(wire.input)) == 0) continue;
      Beat beat = written_[topology_.port(wire)].after(wire.delay.after);
      const double slots = std::max(1U, topology_.federate(wire.from).output_widths[wire.output]);
      beat.rate /= slots;
      beat.fastest /= slots;
      beats_.push_back(beat);
    }
    Triggering result{merge(beats_)};
    for (const Beat& beat : beats_) result.largest = std::max(result.largest, beat.rate);
    // Work with no deadline mostly feeds on rare events, where a sum would multiply what is overrated
    // already.
    if (!has_deadline_[id]) result.all.rate = result.largest;
    // Paths that part and meet again count their tags twice, and would do so without end.
    result.all.rate = std::min(result.all.rate, std::max(result.largest, source_tags_));
    return result;
  }

  const Topology& topology_;
  std::vector<bool> has_deadline_;
  std::vector<std::vector<double>> sizes_;  // By type and output.
  double source_tags_ = 0;                  // No beat has more.
  std::vector<Beat> written_;               // By PortId.
  std::vector<std::uint64_t> stepped_;      // The id of each federate's beat.
  std::vector<Beat> beats_;
  Traffic traffic_;
};

}  // namespace

Traffic estimate_traffic(const Topology& topology) {
  // Senders come first, except in a cycle. A second pass carries rates round those, wherever they change.
  const Components& components = topology.components();
  std::vector<FederateId> order = counting(topology.size());
  std::ranges::stable_sort(order, std::greater{}, [&](FederateId id) { return components.of[id]; });
  std::vector<bool> is_stale(topology.size(), true);
  Estimate estimate{topology};
  for (int pass = 0; pass < 2; ++pass) {
    for (const FederateId id : order) {
      if (!is_stale[id]) continue;
      is_stale[id] = false;
      if (!estimate.visit(id)) continue;
      for (const ConnectionId wire : topology.outgoing(id)) is_stale[topology.connection(wire).to] = true;
    }
  }
  return estimate.finish();
}

}  // namespace tw::plan
