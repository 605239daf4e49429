#include "sim/spinning.hpp"

#include <fmt/core.h>

#include <tagwarden/module.hpp>

#include "base/text.hpp"

namespace tw::sim {
namespace {

using namespace std::chrono_literals;
using Number = std::uint64_t;

struct Rounds {
  Number rounds = 0;
  std::uint32_t fan = 1;
  std::uint32_t bytes = 0;
  Duration delay{};
};

struct Spinner : Federate {
  struct State {
    Number done = 0;
  };
  using Params = Rounds;
  Timer start{this, "start", {.offset = Spinning::start}};
  Timer tick{this, "tick", {.period = 10ms}};
  Action<std::string> again{this, "again"};
  Output<Number> out{this, "out"};
  Output<Number> beat{this, "beat"};

  void declare(Reactions<State, Params>& react) const {
    react.on(tick).writes(beat).run([](Writer<Number> number) { number.set(0); });
    react.on(start).writes(again).run([](Writer<std::string> next) { next.set(""); });
    react.on(again).writes(again).run([](State& state, const Params& params, Scheduler<std::string> next) {
      if (++state.done == params.rounds) return;
      for (std::uint32_t left = params.fan; left > 0; --left)
        next.after(params.delay, std::string(params.bytes, 'x'));
    });
    react.on_any(again).writes(out).run(
        [](const State& state, Writer<Number> number) { number.set(state.done); });
  }
};

struct Server : Federate {
  struct State {};
  using Params = Rounds;
  Timer start{this, "start", {.offset = Spinning::start}};
  Timer tick{this, "tick", {.period = 10ms}};
  Input<Number> in{this, "in"};
  Output<Number> out{this, "out"};
  Output<Number> beat{this, "beat"};

  void declare(Reactions<State, Params>& react) const {
    react.on(tick).writes(beat).run([](Writer<Number> number) { number.set(0); });
    react.on(start).writes(out).run([](Writer<Number> ball) { ball.set(1); });
    react.on(in).writes(out).run([](const Params& params, Event<Number> ball, Writer<Number> back) {
      if (*ball != params.rounds) back.set(*ball + 1);
    });
  }
};

struct Echo : Federate {
  struct State {};
  Input<Number> in{this, "in"};
  Output<Number> out{this, "out"};

  void declare(Reactions<State>& react) const {
    react.on(in).writes(out).run([](Event<Number> got, Writer<Number> same) { same.set(*got); });
  }
};

struct Guard : Federate {
  struct State {};
  Timer tick{this, "tick", {.period = 10ms}};
  Input<Number> in{this, "in"};

  void declare(Reactions<State>& react) const {
    react.on_any(tick, in).run([](State& /*state*/) {});
  }
};

/// It keeps step with the rounds, by an action for each.
struct DeferringGuard : Guard {
  Action<Number> later{this, "later"};

  void declare(Reactions<State>& react) const {
    react.on(in).writes(later).run([](Event<Number> got, Writer<Number> next) { next.set(*got); });
    react.on_any(tick, later).run([](State& /*state*/) {});
  }
};

/// Schedules an action for each message, be it on time or tardy.
struct Hoarder : Federate {
  struct State {};
  Timer tick{this, "tick", {.offset = Spinning::start + 1ms}};
  WideInput<Number> in{this, "in"};
  Action<std::string> kept{this, "kept"};

  void declare(Reactions<State>& react) const {
    react.on(in).writes(kept).run([](Writer<std::string> keep) { keep.set(""); });
    react.on_tardy(in).writes(kept).run([](Writer<std::string> keep) { keep.set(std::string(4096, 'x')); });
    react.on_any(tick, kept).run([](State& /*state*/) {});
  }
};

std::string file_of(const Spin& spin) {
  std::string file;
  const auto add = [&](const char* name, const char* type, bool apart) {
    file += fmt::format("[federate.{}]\ntype = \"{}\"\n", name, type);
    return fmt::format("[[{}]]\nfederates = [\"culprit\", \"{}\"]\n", apart ? "apart" : "together", name);
  };
  const auto connect = [&](const char* from, const char* to, bool microstep) {
    file += fmt::format("[[connect]]\nfrom = \"{}\"\nto = \"{}\"\nmicrostep = {}\n", from, to, microstep);
  };
  std::string groups =
      add("guard", spin.path == Spin::deferred ? "DeferringGuard" : "Guard", spin.guard_apart);
  file += "maxwait = \"20ms\"\n";
  add("culprit", spin.kind == Spin::action ? "Spinner" : "Server", false);
  file += fmt::format("params = {{ rounds = {}, fan = {}, bytes = {}, delay = \"{}ns\" }}\n", spin.rounds,
                      spin.fan, spin.bytes, spin.delay.count());
  if (spin.kind == Spin::cycle) {
    groups += add("partner", "Echo", spin.partner_apart);
    connect("culprit.out", "partner.in", false);
    connect("partner.out", "culprit.in", true);
  }
  if (spin.path == Spin::relayed) {
    groups += add("relay", "Echo", false);
    connect("culprit.out", "relay.in", true);
    connect("relay.out", "guard.in", false);
  } else {
    connect(spin.path == Spin::its_ticks ? "culprit.beat" : "culprit.out", "guard.in",
            spin.path == Spin::delayed);
  }
  return file + groups + spin.more;
}

}  // namespace

Spinning::Spinning(const Spin& spin, std::uint32_t copies, std::uint64_t seed)
    : Cluster(file_of(spin), catalog_of<Spinner, Server, Echo, Guard, DeferringGuard, Hoarder>(), 3, copies,
              seed) {
  for (NodeId node = 0; node < 3; ++node) {
    host(node).work_per_reading = 2us;
    host(node).log_options = {};
  }
  options.snapshot_interval = 50ms;
  start_all();
}

bool Spinning::run_until_quarantine() {
  const ShardId shard = find("culprit").shard;
  while (now() < 40s && logged_bytes() < std::uint64_t{300} << 20U) {
    run_for(20ms);
    const std::optional<protocol::Reply> reply = ask(shard, protocol::GetStatus{});
    const auto* status = reply ? std::get_if<protocol::ShardStatus>(&*reply) : nullptr;
    if (status != nullptr && !status->quarantined.empty()) return run_for(200ms), true;
  }
  return false;
}

std::vector<std::string> Spinning::quarantines() {
  std::vector<std::string> texts;
  for (const ShardSpec& shard : plan().shards) {
    for (const history::Quarantine& note : records<history::Quarantine>(shard.id))
      texts.push_back(
          fmt::format("{} at {}: {}", shard.federates[note.federate].name, to_text(note.tag), note.reason));
  }
  return texts;
}

std::string Spinning::guard_trouble(bool may_be_busy) {
  const auto [shard, guard] = find("guard");
  Time reached{};
  for (const history::Step& step : records<history::Step>(shard)) {
    if (step.federate == guard) reached = step.tag.time;
  }
  if (reached < now() - 60ms) return fmt::format("at {} it has got to {}", to_text(now()), to_text(reached));
  for (const history::Overrun& overrun : records<history::Overrun>(shard)) {
    const bool is_tick = overrun.tag.microstep == 0 && overrun.tag.time % 10ms == 0ns;
    const bool excused = overrun.cause == history::OverrunCause::busy
                             ? may_be_busy
                             : overrun.cause != history::OverrunCause::frozen;
    if (overrun.federate == guard && is_tick && !excused)
      return fmt::format("it held {} for {} too long", to_text(overrun.tag), to_text(overrun.held));
  }
  return {};
}

std::uint64_t Spinning::logged_bytes() {
  std::uint64_t bytes = 0;
  for (NodeId node = 0; node < 3; ++node) bytes += host(node).counters().logged_bytes;
  return bytes;
}

}  // namespace tw::sim
