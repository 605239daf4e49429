#include "simulation/clearance.hpp"

#include "base/overloaded.hpp"
#include "history/batch.hpp"
#include "simulation/chronicle.hpp"

namespace tw::simulation {
namespace {

bool is_port(const ShardSpec& shard, std::uint32_t federate) {
  return shard.types[shard.federates[federate].type].kind == abi::Kind::ingress;
}

bool handler_may_schedule(const ShardSpec& shard, const history::Tardy& tardy) {
  const FederateSpec& federate = shard.federates[tardy.federate];
  abi::Mask actions = 0;
  for (const abi::ReactionInfo& reaction : shard.types[federate.type].reactions) {
    if ((reaction.tardy_inputs & abi::bit(federate.inputs[tardy.input].port)) != 0)
      actions |= reaction.actions;
  }
  return actions != 0;
}

void pass_downstream(const ShardSpec& shard, const Written* choice, std::vector<const Written*>& rests_on) {
  for (bool changed = std::ranges::count(rests_on, choice) > 0; std::exchange(changed, false);) {
    for (std::uint32_t reader = 0; reader < rests_on.size(); ++reader) {
      for (const InputSpec& input : shard.federates[reader].inputs) {
        if (input.channel < shard.own_channels() && rests_on[shard.writer_of(input.channel)] == choice)
          changed |= std::exchange(rests_on[reader], choice) != choice;
      }
    }
  }
}

}  // namespace

Clearance Clearance::of(const Written& written, const Written* before, const ShardSpec& shard) {
  using namespace history;
  using boost::mp11::mp_contains, boost::mp11::mp_list;
  Clearance own = before != nullptr ? before->clearance : Clearance{};
  own.barrier = false;
  own.rests_on.resize(shard.federates.size());
  const auto choose = [&](std::uint32_t federate) { own.rests_on[federate] = &written; };
  const auto on_step = [&](const Step& step) {
    const bool planned =
        is_port(shard, step.federate) || std::ranges::binary_search(shard.edges.value(), step.federate);
    if (planned || std::ranges::binary_search(own.exposed, step.federate)) choose(step.federate);
    // A choice is committed first, so it needs no lease, however far ahead a client has tagged it.
    if (!planned) own.furthest = std::max(own.furthest, step.tag.time);
  };
  const auto on_lease = [&](const history::Lease& lease) {
    // A later leader is bound by the last lease alone.
    for (Lease& earlier : own.leases) earlier.until = std::min(earlier.until, lease.until);
    own.leases.push_back({lease.until, &written});
    for (const std::uint32_t federate : std::exchange(own.exposed, lease.exposed)) {
      if (!std::ranges::binary_search(lease.exposed, federate)) choose(federate);
    }
  };
  const auto on_other = [&]<class Record>(const Record& record) {
    if constexpr (mp_contains<mp_list<Timeout, Stamp, EndOfStream, Progress, Skip>, Record>::value) {
      choose(record.federate);
    } else if constexpr (std::is_same_v<Record, Tardy>) {
      if (handler_may_schedule(shard, record)) choose(record.federate);
    } else if constexpr (std::is_same_v<Record, Ceiling>) {
      for (std::uint32_t port = 0; port < shard.federates.size(); ++port) {
        if (is_port(shard, port) && !shard.federates[port].ingress.client_tags) choose(port);
      }
    } else if constexpr (std::is_same_v<Record, StopAt>) {
      // A first stop only holds steps back. One that replaces another lets steps go on.
      own.barrier |= before == nullptr || before->clearance.has_stop;
      own.has_stop = true;
    } else if constexpr (std::is_same_v<Record, Gap>) {
      own.barrier = true;
      own.has_stop = false;
    } else {
      own.barrier |= mp_contains<mp_list<Resume, Quarantine, Release, NewCode>, Record>::value;
    }
  };
  scan_batch(*written.entry.payload, Overloaded{on_step, on_lease, on_other});
  pass_downstream(shard, &written, own.rests_on);
  std::erase_if(own.leases, [&](const Lease& lease) { return lease.until <= own.furthest; });
  return own;
}

Time opens_at(const Written& written) {
  if (written.clearance.barrier || written.clearance.leases.empty()) return written.safe_at;
  const Time early =
      std::max({written.held_at, written.clearance.leases.front().entry->safe_at, written.before->opens_at});
  return std::min(written.safe_at, early);
}

Time may_leave_at(const Written& written, std::uint32_t federate) {
  const std::vector<const Written*>& rests_on = written.clearance.rests_on;
  const Time chosen =
      rests_on.empty() || rests_on[federate] == nullptr ? Time::min() : rests_on[federate]->safe_at;
  return std::min(written.safe_at, std::max(written.opens_at, chosen));
}

Time may_leave_at(const Written& written) {
  Time latest = std::min(written.safe_at, written.opens_at);
  for (std::uint32_t federate = 0; federate < written.clearance.rests_on.size(); ++federate)
    latest = std::max(latest, may_leave_at(written, federate));
  return latest;
}

}  // namespace tw::simulation
