// The federates of every case. They pass numbers to each other, and describe what they saw as text for a
// Probe.

#include <fstream>
#include <tagwarden/module.hpp>

using namespace std::chrono_literals;

using Number = std::int64_t;
using Text = std::string;

namespace {

/// One word for each slot: its value, "-" if it is known to be absent, or "?" if it timed out.
Text picture(const tw::WideReading<Number>& inputs) {
  Text text;
  for (std::uint32_t slot = 0; slot < inputs.size(); ++slot) {
    const tw::Reading<Number> input = inputs[slot];
    if (slot > 0) text += ' ';
    text += input.present() ? std::to_string(input.value()) : input.timed_out() ? "?" : "-";
  }
  return text;
}

void show(tw::WideReading<Number> inputs, tw::Writer<Text> view) { view.set(picture(inputs)); }

}  // namespace

/// Counts its ticks from 1, and sends the count times `unit`.
struct Source : tw::Federate {
  struct State {
    Number ticks = 0;
  };
  struct Params {
    Number unit = 1;
    Number every = 1;  // It is silent unless the count plus its index is a multiple of this.
    Number last = 0;   // Its stream ends with this tick.
  };
  tw::Timer tick{this, "tick", {.period = 100ms}};
  tw::Output<Number> out{this, "out"};

  void declare(tw::Reactions<State, Params>& react) const {
    react.on(tick).writes(out).run(
        [](State& state, const Params& params, tw::Context context, tw::Writer<Number> number) {
          if ((++state.ticks + context.index()) % params.every == 0) number.set(state.ticks * params.unit);
          if (state.ticks == params.last) context.end_stream();
        });
  }
};

/// Answers the multiples of `every`.
struct Worker : tw::Federate {
  struct State {};
  struct Params {
    Number add = 0;
    Number every = 1;
    Number stop_on = 0;  // Asks the federation to stop when it gets this number.
  };
  tw::Input<Number> in{this, "in"};
  tw::Output<Number> out{this, "out"};

  void declare(tw::Reactions<State, Params>& react) const {
    react.on(in).writes(out).run(
        [](const Params& params, tw::Context context, tw::Event<Number> number, tw::Writer<Number> answer) {
          if (*number % params.every == 0) answer.set(*number + params.add);
          if (*number == params.stop_on) context.request_stop();
        });
  }
};

/// Has no event of its own.
struct Collector : tw::Federate {
  struct State {};
  tw::WideInput<Number> in{this, "in"};
  tw::Output<Text> view{this, "view"};

  void declare(tw::Reactions<State>& react) const {
    react.on_any(in).writes(view).run(
        [](tw::WideReading<Number> got, tw::Writer<Text> out) { show(got, out); });
  }
};

/// Also looks at each tick. It has no tardy handler.
struct Monitor : tw::Federate {
  struct State {};
  tw::Timer tick{this, "tick", {.period = 100ms}};
  tw::WideInput<Number> in{this, "in"};
  tw::Output<Text> view{this, "view"};

  void declare(tw::Reactions<State>& react) const {
    react.on_any(tick, in).writes(view).run(
        [](tw::WideReading<Number> got, tw::Writer<Text> out) { show(got, out); });
  }
};

/// One link of a chain. At each tick it passes on its input plus 1, or 0 if it has none.
struct Stage : tw::Federate {
  struct State {};
  tw::Timer tick{this, "tick", {.period = 100ms}};
  tw::Input<Number> in{this, "in"};
  tw::Output<Number> out{this, "out"};

  void declare(tw::Reactions<State>& react) const {
    react.on_any(tick, in).writes(out).run([](tw::Reading<Number> got, tw::Writer<Number> next) {
      next.set(got.present() ? got.value() + 1 : 0);
    });
  }
};

/// A monitor that reports all its tardy messages so far, each as "VALUE for MILLISECONDS;".
struct Actuator : tw::Federate {
  struct State {
    Text report;
  };
  tw::Timer tick{this, "tick", {.period = 100ms}};
  tw::WideInput<Number> in{this, "in"};
  tw::Output<Text> view{this, "view"};
  tw::Action<Text> missed{this, "missed"};
  tw::Output<Text> late{this, "late"};

  void declare(tw::Reactions<State>& react) const {
    react.on_any(tick, in).writes(view).run(
        [](tw::WideReading<Number> got, tw::Writer<Text> out) { show(got, out); });
    react.on_tardy(in).writes(missed).run([](tw::Tardy<Number> number, tw::Writer<Text> out) {
      out.set(std::to_string(number.value) + " for " + std::to_string(number.intended.time / 1ms) + ";");
    });
    react.on(missed).writes(late).run([](State& state, const tw::Event<Text>& one, tw::Writer<Text> out) {
      out.set(state.report += *one);
    });
  }
};

/// Gets a scan every 50 ms and a frame every 100 ms, and waits only at the tags that have a frame.
struct Fusion : Collector {
  struct Params {
    tw::Duration frame_wait = 50ms;
  };

  void declare(tw::Reactions<State, Params>& react) const {
    react.on_any(in).writes(view).run([](const Params& params, tw::Tag now, tw::Context context,
                                         tw::WideReading<Number> got, tw::Writer<Text> out) {
      show(got, out);
      context.set_maxwait(now.time % 100ms == 0ms ? 0ms : params.frame_wait);
    });
  }
};

/// Refuses an overdraft, so its balance depends on the order of the amounts.
struct Account : tw::Federate {
  struct State {
    Number balance = 0;
  };
  tw::WideInput<Number> in{this, "in"};
  tw::Output<Number> balance{this, "balance"};
  tw::Output<Text> view{this, "view"};

  void declare(tw::Reactions<State>& react) const {
    react.on(in).run([](State& state, tw::Event<Number> amount) {
      if (state.balance + *amount >= 0) state.balance += *amount;
    });
    react.on_any(in)
        .writes(balance, view)
        .run([](State& state, tw::Writer<Number> out, tw::Writer<Text> text) {
          out.set(state.balance);
          text.set(std::to_string(state.balance));
        });
  }
};

/// Answers at each tick with the true balance of `horizon` ago, plus the amounts that came in time since.
struct Estimator : tw::Federate {
  struct Posting {
    tw::Time time{};
    Number amount = 0;
  };
  struct State {
    Number settled = 0;
    std::vector<Posting> recent;
  };
  struct Params {
    tw::Duration horizon{};
  };
  tw::Timer tick{this, "tick", {.period = 100ms}};
  tw::WideInput<Number> in{this, "in"};
  tw::Input<Number> truth{this, "truth"};
  tw::Output<Text> view{this, "view"};

  void declare(tw::Reactions<State, Params>& react) const {
    react.on(in).run([](State& state, tw::Event<Number> got) {
      state.recent.push_back({got.tag.time, *got});
    });
    react.on(truth).run([](State& state, const Params& params, tw::Event<Number> got) {
      state.settled = *got;
      std::erase_if(state.recent, [&](Posting old) { return old.time + params.horizon <= got.tag.time; });
    });
    react.on(tick).writes(view).run([](const State& state, tw::Writer<Text> out) {
      Number estimate = state.settled;
      for (const Posting posting : state.recent) estimate += posting.amount;
      out.set(std::to_string(estimate));
    });
  }
};

/// Sends the count of its ticks, and reads the answers at the same tag.
struct Hub : tw::Federate {
  struct State {
    Number asked = 0;
  };
  tw::Timer tick{this, "tick", {.period = 200ms}};
  tw::Output<Number> request{this, "request"};
  tw::WideReplyInput<Number> answers{this, "answers"};
  tw::Output<Text> view{this, "view"};

  void declare(tw::Reactions<State>& react) const {
    react.on(tick).writes(request).run([](State& state, tw::Writer<Number> out) { out.set(++state.asked); });
    react.after_replies(tick, answers)
        .writes(view)
        .run([](tw::WideReading<Number> got, tw::Writer<Text> out) { show(got, out); });
  }
};

/// Serves a 1 each second, and returns what comes back until that is 4.
struct Player : tw::Federate {
  struct State {};
  tw::Timer tick{this, "tick", {.period = 1s}};
  tw::Input<Number> in{this, "in"};
  tw::Output<Number> out{this, "out"};
  tw::Output<Text> view{this, "view"};

  void declare(tw::Reactions<State>& react) const {
    react.on(tick).writes(out).run([](tw::Writer<Number> serve) { serve.set(1); });
    react.on(in).writes(out, view).run(
        [](tw::Event<Number> ball, tw::Writer<Number> back, tw::Writer<Text> text) {
          text.set(std::to_string(*ball));
          if (*ball < 4) back.set(*ball);
        });
  }
};

/// A source that never gets past its first tick.
struct Spinner : tw::Federate {
  struct State {};
  tw::Timer tick{this, "tick", {.period = 100ms}};
  tw::Action<Number> again{this, "again"};
  tw::Output<Number> out{this, "out"};

  void declare(tw::Reactions<State>& react) const {
    react.on(tick).writes(out).run([](tw::Writer<Number> number) { number.set(1); });
    react.on_any(tick, again).writes(again).run([](tw::Writer<Number> next) { next.set(0); });
  }
};

/// Appends "SLOT TIME MICROSTEP LAG TEXT" to the file that has its name, for cases/sightings.hpp to read.
struct Probe : tw::Sink {
  struct Params {
    std::string folder;
  };
  tw::WideInput<Text> in{this, "in"};
  std::ofstream file;

  void open(const Params& params, const tw::Self& self) {
    file.open(params.folder + "/" + std::string{self.name}, std::ios::app);
  }

  void declare(tw::Deliveries& deliver) {
    deliver.on(in, [this](const tw::Delivery<Text>& got) {
      file << got.slot << ' ' << got.tag.time.count() << ' ' << got.tag.microstep << ' ' << got.lag.count()
           << ' ' << *got << '\n'
           << std::flush;
    });
  }
};

TAGWARDEN_MODULE(Source, Worker, Collector, Monitor, Stage, Actuator, Fusion, Account, Estimator, Hub, Player,
                 Spinner, Probe)
