#include <chrono>
#include <fstream>
#include <tagwarden/module.hpp>
using namespace std::chrono_literals;
#ifndef VERSION
#define VERSION 1
#endif
#ifndef WORK_MS
#define WORK_MS 0
#endif

struct Guard : tw::Federate {
  struct State {};
  tw::Timer check{this, "check", {.period = 500ms}};
  tw::Output<int> brake{this, "brake"};
  void declare(tw::Reactions<State>& react) const {
    react.on(check).writes(brake).run([](tw::Writer<int> out) {
      const auto end = std::chrono::steady_clock::now() + std::chrono::milliseconds{WORK_MS};
      while (std::chrono::steady_clock::now() < end) {
      }  // Stands for a slow computation.
      out.set(VERSION);
    });
  }
};

struct Drive : tw::Sink {
  tw::Input<int> brake{this, "brake"};
  void fail_safe() {}
  void declare(tw::Deliveries& deliver) {
    deliver.on(brake, [](const tw::Delivery<int>& command) {
      std::ofstream{"drive.txt", std::ios::app} << "guard " << *command << " drive " << VERSION << "\n";
    });
  }
};

TAGWARDEN_MODULE(Guard, Drive)
