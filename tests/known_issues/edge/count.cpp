#include <unistd.h>
#include <fstream>
#include <tagwarden/driver.hpp>
#include <tagwarden/module.hpp>
using namespace std::chrono_literals;
#ifndef EDITION
#define EDITION 1
#endif
struct Move {
  std::int64_t who, n;
};
struct Brake {
  bool engage;
};
struct Counter : tw::Driver<Move> {
  std::int64_t who = 0;
  struct Params {
    std::int64_t x = 0;
  };
  void open(const Params&, const tw::Self& self) { who = self.index; }
  void run(tw::Feed<Move>& feed) {
    auto n = static_cast<std::int64_t>(feed.saved_earlier());
    std::ofstream{"driver.log", std::ios::app}
        << "start " + std::to_string(who) + " " + std::to_string(n) + "\n";
    while (feed.sleep(10ms)) {
      feed.publish({who, n++});
      if (n % 20 == 0) {
        feed.flush();
        std::ofstream{"driver.log", std::ios::app}
            << "flushed " + std::to_string(who) + " " + std::to_string(n) + "\n";
      }
      if (::unlink("throw") == 0) throw std::runtime_error("device");
      if (::unlink("crash") == 0) *(volatile int*)nullptr = 1;
    }
  }
};
struct Book : tw::Sink {
  tw::WideInput<Move> moves{this, "moves"};
  void declare(tw::Deliveries& deliver) {
    deliver.on(moves, [](const tw::Delivery<Move>& m) {
      if (::access("db-down", F_OK) == 0) throw std::runtime_error("db");
      std::ofstream{"book.log", std::ios::app}
          << m.id() + " " + std::to_string(m->who) + " " + std::to_string(m->n) + "\n";
    });
  }
};
struct Guard : tw::Federate {
  struct State {
    int v = 0;
  };
  tw::Output<Brake> brake{this, "brake"};
  tw::Timer tick{this, "tick", {.period = 20ms}};
  void declare(tw::Reactions<State>& react) const {
    react.on(tick).writes(brake).run([](State& s, tw::Writer<Brake> out) {
      s.v = EDITION;
      out.set({false});
    });
  }
};
struct Drive : tw::Sink {
  struct Params {
    std::string file = "device.log";
  };
  tw::Input<Brake> brake{this, "brake"};
  std::string file;
  void open(const Params& p) { file = p.file; }
  void tell(const std::string& word) {
    std::ofstream{file, std::ios::app} << word + std::to_string(EDITION) + "\n";
  }
  void declare(tw::Deliveries& deliver) {
    deliver.on(brake, [this](const tw::Delivery<Brake>& c) {
      if (!c.stale) tell("GO");
    });
  }
  void fail_safe() { tell("SAFE"); }
};
TAGWARDEN_MODULE(Counter, Book, Guard, Drive)
