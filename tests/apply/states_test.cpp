// New code whose State could not be taken over, or taken back.

#include <tagwarden/facts.hpp>

#include "apply/simulated.hpp"

namespace tw::terminal::states {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

template <class... Alternatives>
struct Shaped {
  std::variant<Alternatives...> mode;
};

template <class State>
Facts facts_about() {
  Facts facts;
  detail::add_facts<State>(facts, {});
  std::ranges::sort(facts);
  return facts;
}

/// As if it had been loaded from a module.
class WithFacts final : public abi::Type, public FactSource {
 public:
  WithFacts(std::shared_ptr<const abi::Type> type, Facts facts)
      : type_(std::move(type)), facts_(std::move(facts)) {}
  [[nodiscard]] const abi::TypeInfo& info() const override { return type_->info(); }
  [[nodiscard]] const Facts& facts() const override { return facts_; }
  [[nodiscard]] std::unique_ptr<abi::Instance> create(const abi::Identity& identity) const override {
    return type_->create(identity);
  }

 private:
  std::shared_ptr<const abi::Type> type_;
  Facts facts_;
};

/// The `type` has had a variant of an int and a bool, and gets a `State`.
template <class State>
std::vector<std::string> obstacles_to(const std::string& type, bool has_trials) {
  Terminal terminal;
  apply::InForce in_force = terminal.in_force();
  in_force.state_facts = {{type, facts_about<Shaped<int, bool>>()}};
  abi::Catalog code = terminal_code();
  for (auto& each : code.types) each = std::make_shared<WithFacts>(each, facts_about<State>());
  const apply::Edit edit{terminal.plan(), in_force, terminal.plan(), {.modules = {{type, 99}}}};
  return apply::find_unfit_states(edit, terminal.plan(), in_force, code, has_trials);
}

TEST(States, GainAnAlternativeOnlyIfTheyAreNotOnTrial) {
  using Wider = Shaped<int, bool, double>;
  EXPECT_THAT(obstacles_to<Wider>("Guard", true), ElementsAre(HasSubstr("Give --trial 0s")));
  EXPECT_THAT(obstacles_to<Wider>("Guard", false), IsEmpty());
  EXPECT_THAT(obstacles_to<Wider>("Account", true), IsEmpty());
  EXPECT_THAT(obstacles_to<Shaped<int>>("Guard", true), IsEmpty());
}

TEST(States, ThatWouldBeMisreadAreRefusedBeforeBillingGetsTheCode) {
  using Swapped = Shaped<bool, int>;
  EXPECT_THAT(obstacles_to<Swapped>("Account", false), ElementsAre(HasSubstr("cannot take its state over")));
}

}  // namespace
}  // namespace tw::terminal::states
