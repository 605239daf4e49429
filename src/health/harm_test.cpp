#include "health/harm.hpp"

#include <gmock/gmock.h>

namespace tw::health {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

Trouble quarantine(const std::string& name) {
  return {.kind = Kind::quarantine, .text = name, .federate = name};
}
Trouble unreachable(NodeId node) {
  return {.kind = Kind::unreachable, .text = std::to_string(node), .nodes = {node}};
}
Trouble overdue() { return {.kind = Kind::overdue, .text = "overdue"}; }

TEST(Harm, ANewQuarantineEndsARestartAndOtherTroubleIsWaitedOut) {
  const operate::Objections harm = harm_since({}, {{quarantine("guard"), overdue()}});
  EXPECT_THAT(harm.lasting, ElementsAre("guard"));
  EXPECT_THAT(harm.passing, ElementsAre("overdue"));
}

TEST(Harm, EarlierTroubleExcusesItselfAndItsEffectsButNoOtherOfItsKind) {
  const operate::Objections harm =
      harm_since({{quarantine("guard"), unreachable(1)}},
                 {{quarantine("guard"), quarantine("drive"), unreachable(1), unreachable(2), overdue()}});
  EXPECT_THAT(harm.lasting, ElementsAre("drive"));
  EXPECT_THAT(harm.passing, ElementsAre("2"));
}

TEST(Harm, TroubleThatHasEndedIsNone) {
  const operate::Objections harm = harm_since({{quarantine("guard")}}, {});
  EXPECT_THAT(harm.lasting, IsEmpty());
  EXPECT_THAT(harm.passing, IsEmpty());
}

}  // namespace
}  // namespace tw::health
