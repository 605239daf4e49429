// A guard for each seat, which says all that it saw and ordered, and two books that write it down.

#include <tagwarden/module.hpp>

#include "roaming.hpp"

using namespace std::chrono_literals;

/// A sample as it arrived. Its port is 0 for a pose, and 1 for a scan.
struct Got {
  std::uint8_t port = 0;
  std::string vehicle;
  std::uint32_t run = 0;
  std::uint64_t n = 0;
  std::uint32_t sum = 0;
  std::int64_t time_ns = 0;
  std::optional<std::int64_t> delivered_ns;  // If it was tardy.
};

struct Given {
  std::uint64_t n = 0;
  std::uint32_t sum = 0;
};

/// What happened at one seat at one tag.
struct Step {
  std::uint32_t seat = 0;
  std::optional<tw::Presence> told;
  std::vector<Got> got;
  // The ledger leaves the rest out.
  std::uint32_t zone = 0;
  std::uint64_t n = 0;  // In the tenure.
  std::vector<std::uint32_t> timed_out;
  std::optional<Given> given;
  std::uint64_t seats = 0;  // As the office counts them. Each `apply --stop` adds one.
};

struct Page {
  std::uint64_t n = 0;
  std::vector<Step> steps;
};

namespace {

Got summary(std::uint8_t port, const Sample& sample, tw::Tag tag,
            std::optional<std::int64_t> delivered_ns = std::nullopt) {
  return {port, sample.vehicle, sample.run, sample.n, checksum(sample.bytes), tag.time.count(), delivered_ns};
}

}  // namespace

struct Guard : tw::Federate {
  struct Params {
    std::uint32_t zone = 0;
    std::uint64_t tariff = 0;
  };
  struct State {
    Step next;
    Order last;
    bool has_pose = false;
    bool ticked = false;
  };

  tw::Input<Sample> pose{this, "pose"};
  tw::Input<Sample> scan{this, "scan"};
  tw::Input<tw::Presence> presence{this, "presence"};
  tw::Timer tick{this, "tick", {.period = 10ms}};
  tw::Action<Got> late{this, "late"};
  tw::Output<Order> brake{this, "brake"};
  tw::Output<Step> step{this, "step"};

  [[nodiscard]] State initial(const Params& params, const tw::Self& self) const {
    const auto seat = static_cast<std::uint32_t>(self.index);
    return {.next = {.seat = seat, .zone = params.zone}, .last = {.zone = params.zone, .seat = seat}};
  }

  /// One order in 64 needs more than a packet.
  static Given give(State& state, tw::Tag tag, std::uint64_t tariff, tw::Writer<Order> out) {
    ++state.last.n;
    state.last.time_ns = tag.time.count();
    Order order = state.last;
    order.bytes = noise(state.next.n + tariff + order.since_ns, order.n % 64 == 0 ? 2000 : order.n % 8);
    out.set(order);
    return {order.n, checksum(order.bytes)};
  }

  template <std::uint8_t Port>
  void hear(tw::Reactions<State, Params>& react, const tw::Input<Sample>& input) const {
    react.on(input).run([](State& state, const tw::Event<Sample>& got) {
      state.next.got.push_back(summary(Port, *got, got.tag));
    });
    react.on_tardy(input).writes(late).run([](const tw::Tardy<Sample>& got, tw::Writer<Got> action) {
      action.set(summary(Port, *got, got.intended, got.delivered.time.count()));
    });
  }

  void declare(tw::Reactions<State, Params>& react) const {
    hear<0>(react, pose);
    hear<1>(react, scan);
    react.on(presence).run([](State& state, const tw::Event<tw::Presence>& told) {
      state.next.told = *told;
      if (told->sign != tw::Sign::on) return;
      state.last.holder += told->holder;
      state.last.since_ns += told.tag.time.count();
    });
    react.on(late).run([](State& state, const tw::Event<Got>& got) { state.next.got.push_back(*got); });
    react.on(tick).run([](State& state) { state.ticked = true; });
    react.on_any(pose, scan, presence, tick, late)
        .writes(brake, step)
        .run([](State& state, const Params& params, tw::Tag tag, tw::Reading<Sample> fix,
                tw::Reading<Sample> sweep, tw::Reading<tw::Presence>, tw::Writer<Order> order,
                tw::Writer<Step> report) {
          Step& next = state.next;
          ++next.n;
          if (fix.timed_out()) next.timed_out.push_back(0);
          if (sweep.timed_out()) next.timed_out.push_back(1);
          state.has_pose |= !next.got.empty();
          if (std::exchange(state.ticked, false) && state.has_pose)
            next.given = give(state, tag, params.tariff, order);
          report.set(next);
          next = {.seat = next.seat, .zone = next.zone, .n = next.n};
        });
  }
};

namespace {

void turn(Page& page, tw::Writer<Page> out) {
  ++page.n;
  out.set(page);
  page.steps.clear();
}

}  // namespace

struct Office : tw::Federate {
  tw::WideInput<Step> steps{this, "steps"};
  tw::Timer tick{this, "tick", {.period = 100ms}};
  tw::Output<Page> page{this, "page"};

  void declare(tw::Reactions<Page>& react) const {
    react.on(steps).run([](Page& state, const tw::Event<Step>& got) { state.steps.push_back(*got); });
    react.on_any(steps, tick)
        .writes(page)
        .run([](Page& state, tw::WideReading<Step> guards, tw::Writer<Page> out) {
          for (Step& step : state.steps) step.seats = guards.size();
          turn(state, out);
        });
  }
};

/// It waits for every pose, so it has all that were saved.
struct Ledger : tw::Federate {
  tw::WideInput<Sample> poses{this, "poses"};
  tw::WideInput<tw::Presence> presence{this, "presence"};
  tw::Timer tick{this, "tick", {.period = 100ms}};
  tw::Output<Page> page{this, "page"};

  void declare(tw::Reactions<Page>& react) const {
    react.on(poses).run([](Page& state, const tw::Event<Sample>& got) {
      state.steps.push_back({.seat = got.slot, .got = {summary(0, *got, got.tag)}});
    });
    react.on(presence).run([](Page& state, const tw::Event<tw::Presence>& told) {
      state.steps.push_back({.seat = told.slot, .told = *told});
    });
    react.on_any(poses, presence, tick).writes(page).run([](Page& state, tw::Writer<Page> out) {
      turn(state, out);
    });
  }
};

TAGWARDEN_MODULE(Guard, Office, Ledger)
