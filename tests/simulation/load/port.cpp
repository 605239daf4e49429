#include "simulation/load/port.hpp"

#include <fmt/format.h>

#include <cmath>
#include <map>

#include "base/text.hpp"
#include "config/load.hpp"
#include "simulation/load/decisions.hpp"

namespace tw::simulation {
namespace {

using namespace std::chrono_literals;
using random_federation::Dice;

Duration cost_of(const sim::Costs& costs, int steps, int messages) {
  return costs.step * steps + costs.message * messages;
}

class File {
 public:
  explicit File(const Port& port) : port_(port), dice_(port.phases) {
    add("retention.replay_window = \"1s\"\n");
    add_sensors("lidar", 40ms, 512, port.surge.scan_times, 0);
    add_sensors("radar", 20ms, 96, 1, 0);
    add_sensors("pose", 10ms, 48, 1, port.surge.more_poses);
    add_stages("fusion", port.machines.size(), 64, !port.free_running);
    add_stages("zone", port.zones(), 256, true);
    add_stages("guard", port.machines.size(), 24, true);
    add("[federate.drive]\ntype = \"Drive\"\ncount = {}\nparams.machine = {{ step = 1 }}\n",
        port.machines.size());
    add("deadline = \"{0}ns\"\n[budget.avoid]\nfederates = \"drive\"\nwithin = \"{0}ns\"\n",
        port.budget.count());
    connect("lidar", "fusion.in", "apart = true");
    connect("radar", "fusion.in");
    connect("pose", port.free_running ? "fusion.pose" : "fusion.in");
    connect("fusion", "guard.in");
    connect("guard", "drive.in");
    for (std::size_t number = 0; const Port::Machine& machine : port.machines) {
      const std::string guard = fmt::format("guard[{}].in", number);
      connect(fmt::format("fusion[{}]", machine.ahead), guard);
      connect(fmt::format("fusion[{}]", number++), fmt::format("zone[{}].in", machine.zone));
      connect(fmt::format("zone[{}]", machine.zone), guard, port.scattered ? "apart = true" : "");
    }
    add("[federate.meter]\ntype = \"Meter\"\ncount = {}\n", Port::meters);
    add("[federate.ledger]\ntype = \"Ledger\"\ncomplete = true\n[federate.books]\ntype = \"Books\"\n");
    connect("meter", "ledger.in");
    connect("ledger", "books.in");
  }

  std::string text;

 private:
  template <class... Arguments>
  void add(fmt::format_string<Arguments...> more, Arguments&&... arguments) {
    fmt::format_to(std::back_inserter(text), more, std::forward<Arguments>(arguments)...);
  }

  void connect(std::string_view from, std::string_view to, std::string_view more = {}) {
    add("[[connect]]\nfrom = \"{}.out\"\nto = \"{}\"\n{}\n", from, to, more);
  }

  Duration phase(Duration period) {
    return port_.free_running ? Duration{dice_.below(period.count())}
                              : Decisions::period * dice_.below(period / Decisions::period);
  }

  void add_sensors(const char* name, Duration period, std::uint32_t bytes, std::uint32_t times,
                   std::uint32_t more) {
    bytes *= port_.bytes_times;
    add("[federate.{}]\ntype = \"Sensor\"\nrows = [\n", name);
    for (const Port::Machine& machine : port_.machines) {
      const Duration drift =
          port_.free_running ? period / 200 - Duration{dice_.below(period.count() / 100)} : 0ns;
      const Time until = machine.zone < port_.surge.zones ? port_.surge.until : Time{};
      add("{{ phase = \"{}ns\", period = \"{}ns\", until = \"{}ns\" }},\n", phase(period).count(),
          (period + drift).count(), until.count());
    }
    add("]\ntimers.tick = {{ offset = {{ column = \"phase\" }}, period = {{ column = \"period\" }} }}\n");
    add("params = {{ bytes = {}, surge_bytes = {}, more = {}, surge_from = \"{}ns\", ", bytes, bytes * times,
        more, port_.surge.from.count());
    add("surge_until = {{ column = \"until\" }} }}\n");
  }

  void add_stages(const char* name, std::size_t count, std::uint32_t bytes, bool timed) {
    add("[federate.{}]\ntype = \"{}\"\ncount = {}\nmaxwait = \"auto\"\nparams.bytes = {}\n", name,
        timed ? "Stage" : "Answerer", count, bytes * port_.bytes_times);
    if (!timed) return;
    add("timers.tick.offset = {{ cycle = [");
    for (std::size_t left = count; left > 0; --left) add("\"{}ns\", ", phase(Decisions::period).count());
    add("] }}\n");
  }

  const Port& port_;
  Dice dice_;
};

}  // namespace

Port Port::draw(Dice& dice) {
  Port port{.phases = dice.bits(),
            .nodes = dice.pick({3U, 4U, 4U, 6U}),
            .free_running = dice.one_in(2),
            .scattered = dice.one_in(3),
            .one_core = dice.one_in(4),
            .share = dice.pick({0.1, 0.2, 0.3}),
            .bytes_times = dice.pick({2U, 4U})};
  for (std::uint32_t zone = 0; port.machines.size() < std::size_t{48} * port.nodes; ++zone) {
    const auto first = static_cast<std::uint32_t>(port.machines.size());
    const std::uint32_t size = zone == 0 ? first_zone_size : 3 + dice.below(8);
    for (std::uint32_t nth = 1; nth <= size; ++nth) port.machines.push_back({zone, first + nth % size});
  }
  return port;
}

int Port::weight() const {
  // One machine's, in a second. Messages that share no tag each take a step.
  const Duration each = cost_of(sim::Costs::measured(), free_running ? 950 : 475, 1050);
  return std::max(1, static_cast<int>(std::lround(share * nodes * 1s / (each * machines.size()))));
}

sim::Costs Port::costs() const {
  sim::Costs costs = sim::Costs::measured().with_federates_times(weight());
  costs.one_core = one_core;
  return costs;
}

Plan Port::plan(const abi::Catalog& types) const {
  Cluster cluster = config::local_cluster(nodes);
  cluster.hop = hop;
  return config::prepare_text(File{*this}.text, types, cluster).plan;
}

double Port::size_surge(double wanted_share, const abi::Catalog& types) {
  // What one more pose of one machine costs each of its federates.
  std::map<std::string, Duration> by_bank{{"pose", cost_of(costs(), 1, 3)},
                                          {"fusion", cost_of(costs(), 1, 1)}};
  if (free_running) {
    by_bank["fusion"] += costs().message;
    by_bank["guard"] = cost_of(costs(), 1, 2);
  }
  const auto on_busiest_thread = [&, shards = plan(types).shards] {
    Duration most{};
    for (const ShardSpec& shard : shards) {
      Duration cost{};
      for (const FederateSpec& federate : shard.federates) {
        const auto bank = by_bank.find(federate.name.substr(0, federate.name.find('[')));
        if (bank != by_bank.end() && machines[federate.index].zone < surge.zones) cost += bank->second;
      }
      most = std::max(most, cost);
    }
    return 1.0 * most / Decisions::period;
  };
  surge.more_poses = static_cast<std::uint32_t>(std::ceil((wanted_share - share) / on_busiest_thread()));
  by_bank["fusion"] += costs().mishap;
  return share + surge.more_poses * on_busiest_thread();
}

std::string Port::describe() const {
  return fmt::format(
      "{} machines in {} zones on {} nodes{}, {}{}; steps take {:.0f}% (each for {} federates), payloads "
      "times {}, budget {}",
      machines.size(), zones(), nodes, one_core ? " of one core" : "",
      free_running ? "free-running" : "aligned", scattered ? ", scattered" : "", share * 100, weight(),
      bytes_times, to_text(budget));
}

}  // namespace tw::simulation
