#include <fstream>
#include <tagwarden/module.hpp>

#ifndef HOOKS
#define HOOKS private
#endif

class Drive final : public tw::Sink {
 public:
  tw::Input<int> command{this, "command"};
  bool is_open = false;

  void declare(tw::Deliveries& deliver) {
    deliver.on(command, [this](const tw::Delivery<int>& /*command*/) {
      std::ofstream{"deliveries"} << (is_open ? "open" : "closed");
    });
  }

  // clang-format off
 HOOKS:
  void open() { is_open = true; }
  // clang-format on
};

TAGWARDEN_MODULE(Drive)
