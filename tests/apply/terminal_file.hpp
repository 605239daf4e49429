#pragma once

#include <fmt/core.h>

#include <string>

namespace tw::terminal {

struct File {
  int price = 1;
  int margin = 100;
  int volume = 1;
  std::string maxwait = "20ms";
  std::string budget = "80ms";
  bool pins_guards = false;  // To two nodes.
  std::string more;          // Lines at the top.
  std::string more_connections;

  [[nodiscard]] std::string text() const {
    return fmt::format(R"({}
federate.meter.type = "Meter"
federate.account = {{ type = "Account", count = 3, params.price = {} }}
federate.ledger = {{ type = "Ledger", complete = true }}
federate.lidar.type = "Meter"
federate.guard = {{ type = "Guard", count = 2, params.margin = {}, maxwait = "{}"{} }}
federate.siren = {{ type = "Siren", count = 2, params.volume = {} }}
connect = [{}{{ from = "meter", to = "account" }}, {{ from = "account", to = "ledger" }},
           {{ from = "lidar", to = "guard", apart = true }}, {{ from = "guard", to = "siren" }}]
apart = [{{ federates = "account" }}]
budget.avoid.federates = "siren"
budget.avoid.within = "{}"
)",
                       more, price, margin, maxwait, pins_guards ? ", pin = { step = 1 }" : "", volume,
                       more_connections, budget);
  }
};

}  // namespace tw::terminal
