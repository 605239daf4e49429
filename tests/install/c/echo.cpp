// Sends back a message with every kind of field, and with names that C does not allow.

#include <tagwarden/module.hpp>

enum class Grade : std::int8_t { poor = -1, fair = 4 };

struct Corner {
  bool restrict = false;
  double x = 0;
  std::chrono::duration<std::int16_t, std::milli> stay{};
};

struct Blank {};

struct Survey {
  Grade grade = Grade::fair;
  std::string größe;
  std::vector<Corner> corners;
  std::array<std::array<std::uint16_t, 2>, 3> grid{};
  Blank blank;
  std::vector<std::vector<Grade>> grades;
  std::optional<Corner> restrict;
  std::optional<std::string> restrict_;
};

struct Echo : tw::Federate {
  struct State {};

  tw::Input<Survey> in{this, "in"};
  tw::Output<Survey> out{this, "out"};
  tw::Output<std::string> label{this, "label"};

  void declare(tw::Reactions<State>& react) const {
    react.on(in)
        .writes(out, label)
        .run([](const tw::Event<Survey>& got, tw::Writer<Survey> same, tw::Writer<std::string> its_label) {
          same.set(*got);
          its_label.set(got->größe);
        });
  }
};

TAGWARDEN_MODULE(Echo)
