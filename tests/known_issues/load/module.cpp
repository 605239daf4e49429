// Plain federates that make load. All are deterministic, and within the SDK's limits.
#include <unistd.h>

#include <chrono>
#include <string>
#include <tagwarden/module.hpp>
#include <vector>
using namespace std::chrono_literals;

struct Blob {
  std::uint64_t n;
  std::string data;
};

// One message of `bytes` at each tick, numbered from 1.
struct Source : tw::Federate {
  struct Params {
    std::uint32_t bytes = 0;
  };
  struct State {
    std::uint64_t n = 0;
  };
  tw::Timer tick{this, "tick", {.period = 10ms}};
  tw::Output<Blob> out{this, "out"};
  void declare(tw::Reactions<State, Params>& react) const {
    react.on(tick).writes(out).run([](State& s, const Params& p, tw::Writer<Blob> o) {
      o.set({++s.n, std::string(p.bytes, 'x')});
    });
  }
};

// At each tick, one message to each slot: of `bytes` at tick number `at`, and empty otherwise.
struct Spread : tw::Federate {
  struct Params {
    std::uint32_t bytes = 0;
    std::uint64_t at = 0;
  };
  struct State {
    std::uint64_t n = 0;
  };
  tw::Timer tick{this, "tick", {.period = 1s}};
  tw::WideOutput<Blob> out{this, "out"};
  void declare(tw::Reactions<State, Params>& react) const {
    react.on(tick).writes(out).run([](State& s, const Params& p, tw::WideWriter<Blob> o) {
      const Blob blob{++s.n, std::string(s.n == p.at ? p.bytes : 0, 'x')};
      for (std::uint32_t slot = 0; slot < o.size(); ++slot) o.set(slot, blob);
    });
  }
};

// Counts its inputs, and passes the count on, with `bytes` of data.
struct Join : tw::Federate {
  struct Params {
    std::uint32_t bytes = 0;
    std::uint64_t throws_at = 0;
  };
  struct State {
    std::uint64_t n = 0;
  };
  tw::WideInput<Blob> in{this, "in"};
  tw::Output<Blob> out{this, "out"};
  void declare(tw::Reactions<State, Params>& react) const {
    react.on(in).run([](State& s, const Params& p) {
      if (++s.n == p.throws_at) throw std::runtime_error("a bug");
    });
    react.on_any(in).writes(out).run([](const State& s, const Params& p, tw::Writer<Blob> o) {
      o.set({s.n, std::string(p.bytes, 'y')});
    });
  }
};

// Counts its inputs, and writes the count at each tick.
struct Watch : tw::Federate {
  struct Params {
    std::uint32_t bytes = 0;
  };
  struct State {
    std::uint64_t n = 0;
  };
  tw::WideInput<Blob> in{this, "in"};
  tw::Timer tick{this, "tick", {.period = 10ms}};
  tw::Output<Blob> out{this, "out"};
  void declare(tw::Reactions<State, Params>& react) const {
    react.on(in).run([](State& s) { ++s.n; });
    react.on(tick).writes(out).run([](const State& s, const Params& p, tw::Writer<Blob> o) {
      o.set({s.n, std::string(p.bytes, 'z')});
    });
  }
};

// Does nothing with what it gets.
struct Drain : tw::Sink {
  tw::WideInput<Blob> in{this, "in"};
  void declare(tw::Deliveries& deliver) const {
    deliver.on(in, [](const tw::Delivery<Blob>&) {});
  }
};

// Schedules itself again after `delay`, for ever.
struct Chain : tw::Federate {
  struct Params {
    tw::Duration delay = 1ms;
  };
  struct State {
    std::uint64_t n = 0;
  };
  tw::Timer start{this, "start", {.offset = 1s}};
  tw::Action<> again{this, "again"};
  tw::Output<Blob> out{this, "out"};
  void declare(tw::Reactions<State, Params>& react) const {
    react.on_any(start, again)
        .writes(again, out)
        .run([](State& s, const Params& p, tw::Scheduler<> next, tw::Writer<Blob> o) {
          next.after(p.delay);
          if (++s.n % 1000 == 0) o.set({s.n, {}});
        });
  }
};

// Has the tardy handler of docs/sdk.md: it passes each late message on to an action, which counts it.
struct Zone : tw::Federate {
  struct State {
    std::uint64_t on_time = 0, late = 0;
  };
  tw::WideInput<Blob> in{this, "in"};
  tw::Action<Blob> late{this, "late"};
  tw::Timer tick{this, "tick", {.period = 10ms}};
  tw::Output<Blob> out{this, "out"};
  void declare(tw::Reactions<State>& react) const {
    react.on(in).run([](State& s) { ++s.on_time; });
    react.on_tardy(in).writes(late).run(
        [](const tw::Tardy<Blob>& message, tw::Writer<Blob> again) { again.set(*message); });
    react.on(late).run([](State& s) { ++s.late; });
    react.on(tick).writes(out).run([](const State& s, tw::Writer<Blob> o) { o.set({s.late, {}}); });
  }
};

// Does `work` rounds of arithmetic for each message.
struct Account : tw::Federate {
  struct Params {
    std::uint32_t work = 0;
  };
  struct State {
    std::uint64_t sum = 1;
  };
  tw::WideInput<Blob> in{this, "in"};
  void declare(tw::Reactions<State, Params>& react) const {
    react.on(in).run([](State& s, const Params& p) {
      for (std::uint32_t i = 0; i < p.work; ++i) s.sum = (s.sum ^ (s.sum >> 7U)) * 6364136223846793005U + i;
    });
  }
};

// Throws while its device is away, which is while the file `away` exists.
struct Device : tw::Sink {
  struct Params {
    std::string away;
  };
  tw::WideInput<Blob> in{this, "in"};
  std::string away;
  void open(const Params& p) { away = p.away; }
  void declare(tw::Deliveries& deliver) {
    deliver.on(in, [this](const tw::Delivery<Blob>&) {
      if (away.empty()) return;
      static thread_local std::chrono::steady_clock::time_point look;  // At most one system call in 10 ms.
      static thread_local bool gone = false;
      if (const auto now = std::chrono::steady_clock::now(); now >= look)
        look = now + 10ms, gone = ::access(away.c_str(), F_OK) == 0;
      if (gone) throw std::runtime_error("the device is away");
    });
  }
};

// Takes `lasts` for each tick, on any processor. What it writes does not depend on the clock.
struct Busy : tw::Federate {
  struct Params {
    tw::Duration lasts{};
  };
  struct State {
    std::uint64_t n = 0;
  };
  tw::WideInput<Blob> in{this, "in"};
  tw::Timer tick{this, "tick", {.period = 10ms}};
  tw::Output<Blob> out{this, "out"};
  void declare(tw::Reactions<State, Params>& react) const {
    react.on(in).run([](State& s) { ++s.n; });
    react.on(tick).writes(out).run([](const State& s, const Params& p, tw::Writer<Blob> o) {
      for (const auto until = std::chrono::steady_clock::now() + p.lasts;
           std::chrono::steady_clock::now() < until;) {
      }
      o.set({s.n, {}});
    });
  }
};

// Opens `orders` orders, each of which expires in an hour. Only `retry` writes the output.
struct Book : tw::Federate {
  struct Params {
    std::uint32_t orders = 0;
    bool retries = false;
  };
  struct State {
    std::uint64_t open = 0;
  };
  tw::Timer tick{this, "tick", {.period = 1ms}};
  tw::Action<> expire{this, "expire"};
  tw::Action<> retry{this, "retry"};
  tw::Output<Blob> out{this, "out"};
  void declare(tw::Reactions<State, Params>& react) const {
    react.on(tick)
        .writes(expire, retry)
        .run([](State& s, const Params& p, tw::Scheduler<> expiry, tw::Scheduler<> again) {
          for (int i = 0; i < 100 && s.open < p.orders; ++i)
            expiry.after(1h + std::chrono::nanoseconds{++s.open});
          if (p.retries) again.after(10ms);
        });
    react.on(expire).run([](State& s) { --s.open; });
    react.on(retry).writes(out).run([](tw::Writer<Blob> o) { o.set({}); });
  }
};

TAGWARDEN_MODULE(Book, Busy, Device, Account, Zone, Source, Spread, Join, Watch, Drain, Chain)
