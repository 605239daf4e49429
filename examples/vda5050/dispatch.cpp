// Keeps each vehicle's orders until it is online and may drive by itself, and passes its states on.

#include <tagwarden/module.hpp>

#include "messages.hpp"

struct Dispatcher : tw::Federate {
  struct State {
    bool is_online = false;
    bool may_drive = false;
    std::vector<vda::Order> waiting;
  };

  tw::Input<vda::Order> request{this, "request"};
  tw::Input<vda::State> state{this, "state"};
  tw::Input<vda::Connection> connection{this, "connection"};
  tw::Timer tick{this, "tick", {.period = std::chrono::milliseconds{100}}};
  tw::Output<vda::Order> order{this, "order"};
  tw::Output<vda::State> report{this, "report"};

  void declare(tw::Reactions<State>& react) const {
    react.on(request).run([](State& own, const tw::Event<vda::Order>& got) { own.waiting.push_back(*got); });
    react.on(connection).run([](State& own, const tw::Event<vda::Connection>& got) {
      own.is_online = got->connectionState == vda::ConnectionState::ONLINE;
    });
    react.on(state).writes(report).run(
        [](State& own, const tw::Event<vda::State>& got, tw::Writer<vda::State> out) {
          own.may_drive = got->operatingMode == vda::OperatingMode::AUTOMATIC &&
                          got->safetyState.eStop == vda::EmergencyStop::NONE;
          out.set(*got);
        });
    react.on(tick).writes(order).run([](State& own, tw::Writer<vda::Order> out) {
      if (!own.is_online || !own.may_drive || own.waiting.empty()) return;
      out.set(own.waiting.front());
      own.waiting.erase(own.waiting.begin());
    });
  }
};

TAGWARDEN_MODULE(Dispatcher)
