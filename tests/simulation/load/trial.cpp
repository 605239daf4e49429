#include "simulation/load/trial.hpp"

#include <malloc.h>

#include "base/text.hpp"

namespace tw::simulation {
namespace {

using namespace std::chrono_literals;

constexpr Time warm_from = 500ms;
constexpr Duration between_samples = 50ms;
constexpr Duration watched_for = 1s;
/// Trouble has its records to write, and they are allowed this share of the calm's work.
constexpr double dearer_by = 0.2;
constexpr double mib = 1 << 20;

double percent(std::uint64_t bad, std::uint64_t owed) {
  return 100 - 100 * static_cast<double>(bad) / static_cast<double>(std::max<std::uint64_t>(owed, 1));
}

std::string describe(const Decisions::Score& score) {
  return fmt::format("{:.2f}% on time, {:.2f}% informed, longest lag {:.0f} ms",
                     percent(score.missed, score.owed), percent(score.blind, score.owed),
                     score.longest_lag == forever ? INFINITY : score.longest_lag / 1.0ms);
}

}  // namespace

Trial::Trial(Port drawn, std::uint64_t seed, bool narrated)
    : port(std::move(drawn)),
      narrated_(narrated),
      delivered_{{port.machines.size(), port.budget}},
      cluster(port.plan(types_), types_, seed) {
  cluster.set_costs(port.costs());
  cluster.fabric.sending = {800ns};  // 10 Gbit/s.
  cluster.use_packets();
  cluster.wires->datagram_bytes = 65'471;
  cluster.wires->buffer_bytes = std::size_t{2} << 20U;
  for (NodeId node = 0; node < port.nodes; ++node) {
    // As much smaller than a node's as the payloads are.
    const std::uint64_t unit = (std::uint64_t{1} << 18U) * port.bytes_times;
    cluster.host(node).log_options = {.max_segment_bytes = 2 * unit, .cache_bytes = 4 * unit};
  }
}

void Trial::run_calm() {
  cluster.start_all();
  cluster.run_until({});
  take_sample();
  check_health("calm", warm_from, calm_until - port.budget);
  run_until(calm_until);
}

void Trial::run_until(Time end) {
  for (Time next = samples_.back().time + between_samples; next <= end; next += between_samples) {
    cluster.run_until(next);
    take_sample();
  }
  cluster.run_until(end);
}

void Trial::take_sample() {
  Sample& sample = samples_.emplace_back(Sample{.time = cluster.now(),
                                                .packets = cluster.wires->tally.packets,
                                                .timeouts = cluster.happenings.timeouts,
                                                .tardy = cluster.happenings.tardy});
  bool any_runs = false;
  for (NodeId node = 0; node < port.nodes; ++node) {
    sim::Host& host = cluster.host(node);
    any_runs |= host.running();
    for (const auto& [worker, usage] : host.usage()) {
      sample.worked[{node, worker}] = usage.worked;
      sample.wake_ups += usage.wake_ups;
    }
    sample.batches += host.counters().batches;
    sample.logged_bytes += host.counters().logged_bytes;
    for (const auto& [shard, volume] : host.volumes()) sample.disk_bytes += volume.disk.used_bytes();
    sample.disk_bytes += host.shelf.portions() * host.shelf.portion_bytes();
  }
  cluster.happenings.releases.clear();
  if (!any_runs) return;
  const struct mallinfo2 heap = ::mallinfo2();
  sample.memory_bytes = heap.uordblks + heap.hblkhd;
}

const Trial::Sample& Trial::sample_at(Time time) const {
  return samples_.at(std::min<std::size_t>(time / between_samples, samples_.size() - 1));
}

Trial::Load Trial::load(Time from, Time until) const {
  const Sample& first = sample_at(from);
  const Sample& last = sample_at(until);
  Load load;
  for (const auto& [worker, worked] : last.worked) {
    const double share = 1.0 * (worked - first.worked.at(worker)) / (last.time - first.time);
    load.all += share;
    load.busiest = std::max(load.busiest, share);
  }
  const auto wake_ups = static_cast<double>(last.wake_ups - first.wake_ups);
  load.awake = load.all - wake_ups * port.costs().wake_up / (last.time - first.time);
  return load;
}

double Trial::calm_load() const { return load(warm_from, calm_until).busiest; }

std::set<std::uint32_t> Trial::zones_on(NodeId node) const {
  std::set<std::uint32_t> zones;
  for (const ShardSpec& shard : cluster.plan().shards) {
    if (!shard.realtime || shard.copies.front().node != node) continue;
    for (const FederateSpec& federate : shard.federates)
      zones.insert(federate.name.starts_with("zone") ? federate.index : port.machines[federate.index].zone);
  }
  return zones;
}

Decisions::Score Trial::score(Time from, Time until, const std::set<std::uint32_t>& left_out) {
  run_until(until + port.budget + Decisions::period);
  return delivered_.decisions.score(
      from, until, [&](std::uint32_t machine) { return !left_out.contains(port.machines[machine].zone); });
}

void Trial::check_health(const char* checker, Time from, Time until) {
  const Decisions::Score found = score(from, until - Decisions::period);
  outcome_.counts[fmt::format("{}: decisions owed", checker)] += found.owed;
  outcome_.counts[fmt::format("{}: decisions missed", checker)] += found.missed;
  if (found.is_on_time() && found.is_informed()) return;
  outcome_.fail(checker, "from {} to {}: {}; the busiest thread worked {:.0f}%", to_text(from),
                to_text(until), describe(found), 100 * load(from, until).busiest);
}

void Trial::check_recovery(const char* checker, Time cause_ended) {
  check_health(checker, cause_ended + grace, cause_ended + grace + watched_for);
}

void Trial::check_bystanders(const char* checker, const std::set<std::uint32_t>& troubled, Time until) {
  const Decisions::Score found = score(calm_until, until, troubled);
  outcome_.counts[fmt::format("{}: decisions owed", checker)] += found.owed;
  outcome_.counts[fmt::format("{}: decisions missed", checker)] += found.missed;
  if (!found.is_on_time())
    outcome_.fail(checker, "in the other zones until {}: {}", to_text(until), describe(found));
}

void Trial::check_seamless(NodeId faulted, Time until) {
  const Decisions::Score found = score(calm_until - port.budget, until);
  outcome_.counts["seamless: decisions owed"] += found.owed;
  outcome_.counts["seamless: decisions missed"] += found.missed;
  outcome_.counts["seamless: decisions blind"] += found.blind;
  outcome_.counts["seamless: given after a newer one"] += delivered_.decisions.out_of_order();
  outcome_.counts["seamless: takeovers"] += std::ranges::count_if(
      cluster.happenings.takeovers, [](const auto& takeover) { return takeover.time > calm_until; });
  if (found.missed > 0 || !found.is_informed())
    outcome_.fail("seamless", "{} missed and {} blind: {}", found.missed, found.blind, describe(found));
  for (const auto& [node, overruns] : cluster.happenings.overruns_by_node) {
    if (node != faulted) outcome_.fail("overruns", "node {} overran {} holds", node, overruns);
  }
}

void Trial::check_dearness(const std::set<std::uint32_t>& troubled, Time until) {
  if (const Decisions::Score found = score(calm_until, until, troubled); !found.is_informed())
    outcome_.fail("no dearer", "timeouts spread to the other zones: {}", describe(found));
  // Heirs are named a while after the start, and their replay is part of the calm's work.
  const double calm = load(calm_until - watched_for, calm_until).awake;
  if (const double in_trouble = load(calm_until, until).awake; in_trouble > calm * (1 + dearer_by))
    outcome_.fail("no dearer", "wake-ups aside, the threads took {:.2f} cores, against {:.2f} in the calm",
                  in_trouble, calm);
}

void Trial::check_room(std::uint64_t backlog_bytes) {
  const std::span calm{samples_.data(), &sample_at(calm_until) + 1};
  const Duration lease = std::ranges::max(cluster.plan().shards, {}, &ShardSpec::lease).lease;
  backlog_bytes += cluster.plan().cluster.copies *
                   (sample_at(calm_until).logged_bytes - sample_at(calm_until - lease).logged_bytes);
  // A backlog may be in memory as well as on a disk.
  for (const auto& [what, bytes, backlog] :
       {std::tuple{"disks", &Sample::disk_bytes, backlog_bytes},
        {"memory and disks", &Sample::memory_bytes, 2 * backlog_bytes}}) {
    const std::uint64_t before = std::ranges::max(calm, {}, bytes).*bytes;
    const std::uint64_t most = std::ranges::max(samples_, {}, bytes).*bytes;
    if (most > 2 * before + backlog) {
      outcome_.fail("bounded", "{} took {:.0f} MiB, against {:.0f} in the calm and a backlog of {:.0f}", what,
                    static_cast<double>(most) / mib, static_cast<double>(before) / mib,
                    static_cast<double>(backlog) / mib);
    }
  }
}

Outcome Trial::finish() {
  const auto is_current = [this] { return delivered_.last_statement >= cluster.now() - grace; };
  // A backlog may take its time, as long as it shrinks.
  for (Duration lag = forever; !is_current() && cluster.now() - delivered_.last_statement < lag;) {
    lag = cluster.now() - delivered_.last_statement;
    run_until(cluster.now() + 1s);
  }
  if (!is_current())
    outcome_.fail("ledger", "at {} it is at {}, and not gaining", to_text(cluster.now()),
                  to_text(delivered_.last_statement));
  if (delivered_.wrong_statements > 0)
    outcome_.fail("ledger", "{} statements were wrong", delivered_.wrong_statements);
  for (const sim::Happenings::Entry& halt : cluster.happenings.halts)
    outcome_.fail("halt", "shard {} halted on node {}: {}", halt.shard, halt.node, halt.text);
  if (narrated_) narrate();
  if (!outcome_.failures.empty()) return std::move(outcome_);
  if (!cluster.stop_at({cluster.now() + 2 * port.budget + 200ms})) {
    outcome_.fail("liveness", "the federation did not stop");
  } else {
    for (const audit::Violation& violation : cluster.verify(true).violations.first)
      outcome_.fail(fmt::format("P{} verifier", static_cast<int>(violation.promise)), "{}", violation.text);
  }
  return std::move(outcome_);
}

void Trial::narrate() const {
  constexpr Duration row = 250ms;
  fmt::print("{}\n", port.describe());
  for (const sim::Happenings::Entry& takeover : cluster.happenings.takeovers) {
    if (takeover.time > Time{})
      fmt::print("at {:.1f} ms node {} serves shard {}\n", takeover.time / 1.0ms, takeover.node,
                 takeover.shard);
  }
  fmt::print(
      "    from  cores busiest  wakes/s packets/s batches/s timeouts    tardy disk MiB heap MiB  "
      "decisions\n");
  for (Time from{}; from + row + port.budget <= samples_.back().time; from += row) {
    const Sample& first = sample_at(from);
    const Sample& last = sample_at(from + row);
    const Load worked = load(from, from + row);
    if (worked.all == 0) continue;
    const auto rate = [&](std::uint64_t Sample::*count) {
      return (last.*count - std::min(first.*count, last.*count)) * (1s / row);
    };
    fmt::print("{:7.2f}s {:6.2f} {:6.0f}% {:8} {:9} {:9} {:8} {:8} {:8.0f} {:8.0f}  {}\n", from / 1.0s,
               worked.all, 100 * worked.busiest, rate(&Sample::wake_ups), rate(&Sample::packets),
               rate(&Sample::batches), last.timeouts - first.timeouts, last.tardy - first.tardy,
               static_cast<double>(last.disk_bytes) / mib, static_cast<double>(last.memory_bytes) / mib,
               describe(delivered_.decisions.score(from, from + row)));
  }
  narrate_periods();
}

void Trial::narrate_periods() const {
  constexpr int most_rows = 40;
  int rows = 0;
  for (Time from = warm_from; from + 2 * port.budget <= cluster.now() && rows < most_rows;
       from += Decisions::period) {
    const Decisions::Score found = delivered_.decisions.score(from, from + Decisions::period);
    if (found.blind == 0 && found.longest_lag <= port.budget / 2) continue;
    fmt::print("tags from {:.0f} ms: {}\n", from / 1.0ms, describe(found));
    ++rows;
  }
}

}  // namespace tw::simulation
