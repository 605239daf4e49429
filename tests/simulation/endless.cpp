#include "simulation/endless.hpp"

#include "random_federation/dice.hpp"
#include "sim/spinning.hpp"

namespace tw::simulation {

using namespace std::chrono_literals;
using sim::Spin;

Outcome run_endless(std::uint64_t seed) {
  random_federation::Dice dice{seed};
  Spin spin{
      .path = dice.pick({Spin::each_round, Spin::its_ticks, Spin::relayed, Spin::deferred, Spin::delayed}),
      .guard_apart = dice.one_in(3)};
  const char* ends = nullptr;
  if (dice.one_in(2)) {
    // Large values get fewer rounds, which keeps the run short.
    spin.bytes = 10'240;
    ends = "culprit at 100ms+20000: its microsteps do not end";
  } else if (dice.one_in(4)) {
    spin.fan = 100;
    spin.delay = 1ms;
    ends = "culprit at 102ms+1: it would have 1000000 actions";
  } else {
    spin.kind = Spin::cycle;
    spin.partner_apart = dice.one_in(3);
    ends = "culprit at 100ms+10000: its microsteps do not end";
  }
  const std::uint32_t copies = dice.pick({1U, 3U});
  sim::Spinning cluster{spin, copies, seed};
  Outcome outcome{.counts = {{"reached: runs with endless microsteps or actions", 1}}};

  if (copies == 3 && dice.one_in(2)) {
    cluster.run_until(sim::Spinning::start + cluster.timeline.between(0ms, 60ms));
    cluster.kill(dice.below(3));
  }
  if (!cluster.run_until_quarantine()) {
    outcome.fail("endless", "nobody was quarantined, and the log has {} bytes", cluster.logged_bytes());
  } else if (const auto all = cluster.quarantines(); all.size() != 1 || !all[0].starts_with(ends)) {
    outcome.fail("endless", "expected \"{}\", and got: {}", ends, fmt::join(all, "; "));
  }
  // From another shard the rounds can come faster than the guard takes them.
  const bool may_queue = spin.guard_apart && !spin.partner_apart && spin.path != Spin::its_ticks;
  if (const std::string trouble = cluster.guard_trouble(may_queue); !trouble.empty())
    outcome.fail("P3 true time", "the guard of an endless sender: {}", trouble);
  for (const audit::Violation& violation : cluster.verify(false).violations.first)
    outcome.fail(fmt::format("P{} verifier", static_cast<int>(violation.promise)), "{}", violation.text);
  return outcome;
}

}  // namespace tw::simulation
