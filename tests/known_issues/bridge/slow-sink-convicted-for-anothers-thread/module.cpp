#include <filesystem>
#include <tagwarden/module.hpp>
#include <thread>

using namespace std::chrono_literals;

struct Clock : tw::Federate {
  struct State {};
  tw::Output<int> go{this, "go"};
  tw::Timer tick{this, "tick", {.period = 1s}};

  void declare(tw::Reactions<State>& react) const {
    react.on(tick).writes(go).run([](tw::Writer<int> out) { out.set(1); });
  }
};

// Its thread crashes once there is a file called "strike".
struct Faulty : tw::Sink {
  tw::Input<int> go{this, "go"};

  static void open() {
    std::thread{[] {
      while (!std::filesystem::remove("strike")) std::this_thread::sleep_for(50ms);
      *static_cast<volatile int*>(nullptr) = 1;
    }}.detach();
  }
  void declare(tw::Deliveries& deliver) {
    deliver.on(go, [](const tw::Delivery<int>&) {});
  }
};

struct Export : tw::Sink {
  tw::Input<int> go{this, "go"};

  void declare(tw::Deliveries& deliver) {
    deliver.on(go, [](const tw::Delivery<int>&) { std::this_thread::sleep_for(SLOW_MS * 1ms); });
  }
};

TAGWARDEN_MODULE(Clock, Faulty, Export)
