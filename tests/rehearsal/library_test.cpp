// tagwarden/simulation.hpp, as a user's unit test has it.

#include <gmock/gmock.h>

#include "rehearsal/module/depot.hpp"
#include "tagwarden/simulation.hpp"

namespace tw::testing {
namespace {

template <class T>
using Sent = std::vector<std::pair<Tag, T>>;

class Library : public ::testing::Test {
 protected:
  template <class T>
  Sent<T> sent(const std::string& port) {
    Sent<T> all;
    for (const Tagged<T>& message : run_.outputs<T>(port)) all.emplace_back(message.tag, message.value);
    return all;
  }

  static auto fails_with(const std::string& cause) {
    return ::testing::ThrowsMessage<SimulationError>(::testing::HasSubstr(cause));
  }

  Simulation run_{DEPOT, {.program = TAGWARDEN}};
};

TEST_F(Library, FeedsPortsAndReadsOutputsAndStates) {
  run_.send("gate", 4);
  run_.send("gate", 5);
  EXPECT_TRUE(sent<int>("till.total").empty());
  EXPECT_TRUE(run_.run_to(0s));
  EXPECT_EQ(sent<int>("till.total"), (Sent<int>{{{0s}, 4}, {{0s, 1}, 9}}));
  EXPECT_TRUE(sent<int>("till.total").empty());
  EXPECT_EQ(run_.state<Till>("till").total, 9);
  run_.send("gate", 99);
  EXPECT_FALSE(run_.run_to(1h));
  EXPECT_EQ(run_.state<Till>("till").total, 108);
}

TEST_F(Library, AnInputIsLateOnceTheClockHasPassedItsMaxwait) {
  run_.send("meter", 1, Tag{0s});
  run_.advance("meter", {2s});
  run_.run_to(2099ms);
  EXPECT_EQ(sent<std::string>("watcher.seen"), (Sent<std::string>{{{0s}, "1"}, {{1s}, "absent"}}));
  run_.run_to(2500ms);
  run_.send("meter", 2, Tag{2s});
  run_.sign_off("meter", Sign::parked);
  run_.run_to(3s);
  const Tag first = run_.sign_on("meter");
  EXPECT_THAT([&] { run_.send("meter", 3, Tag{first.time - 1ns}); }, fails_with("behind the progress"));
  run_.send("meter", 3, first);
  run_.advance("meter", Tag::never());
  run_.run_to(4s);
  EXPECT_EQ(sent<std::string>("watcher.seen"),
            (Sent<std::string>{{{2s}, "timed out"}, {{3s}, "absent"}, {{4s}, "absent"}}));
  EXPECT_EQ(sent<int>("watcher.corrected"), (Sent<int>{{{2500ms}, 2}}));
}

TEST_F(Library, ASeatServesItsHolder) {
  const Seat seat = run_.take_seat("bus", "Ann \"the fare\"");
  run_.send(seat.name_of("fare"), 7, seat.first_tag);
  run_.run_to(1s);
  EXPECT_EQ(sent<int>(seat.name_of("purse.total")), (Sent<int>{{seat.first_tag, 7}}));
  EXPECT_EQ(run_.state<Till>(seat.name_of("purse")).total, 7);
  run_.sign_off(seat.name_of("fare"), Sign::left);
  run_.run_to(2s);
  EXPECT_THAT([&] { run_.send(seat.name_of("fare"), 7, Tag{2s}); }, fails_with("nobody holds"));
  EXPECT_THAT([&] { run_.state<Till>(seat.name_of("purse")); }, fails_with("nobody holds"));
}

TEST_F(Library, AMistakeIsRefusedAndTheRunGoesOn) {
  run_.run_to(1s);
  EXPECT_THAT([&] { run_.send("gate", 1.5F); }, fails_with("does not have the shape"));
  EXPECT_THAT([&] { run_.send("fire", 3s); }, fails_with("unit"));
  EXPECT_THAT([&] { run_.send("till.total", 1); }, fails_with("not an ingress port"));
  EXPECT_THAT([&] { run_.outputs<float>("till.total"); }, fails_with("does not have the shape"));
  EXPECT_THAT([&] { run_.outputs<int>("purse.total"); }, fails_with("names 2 ports"));
  EXPECT_THAT([&] { run_.state<Watcher>("till"); }, fails_with("another State"));
  EXPECT_THAT([&] { run_.state<Till>("display"); }, fails_with("has no state"));
  EXPECT_THAT([&] { run_.run_to(0s); }, fails_with("the clock is at 1s already"));
  run_.send("fire", 3ms);
  run_.send("gate", 13);
  EXPECT_THAT([&] { run_.run_to(2s); }, fails_with("till would be quarantined"));
  EXPECT_THAT([&] { run_.run_to(3s); }, fails_with("till would be quarantined"));
}

TEST_F(Library, AFailureOfItsProcessIsAnError) {
  EXPECT_THAT([] { Simulation("missing.toml", {.program = TAGWARDEN}); }, fails_with("missing.toml"));
  EXPECT_THAT([] { Simulation(DEPOT, {.program = "./missing"}); }, fails_with("cannot run ./missing"));
  run_.send("gate", 66);
  EXPECT_THAT([&] { run_.run_to(1s); }, fails_with("has ended"));
  EXPECT_THAT([&] { run_.run_to(1s); }, fails_with("has ended"));
}

TEST_F(Library, KeepsOnlyTheOutputsThatItIsGiven) {
  Simulation narrow{DEPOT, {.program = TAGWARDEN, .nodes = 3, .outputs = {"watcher.seen"}}};
  narrow.run_to(1s);
  EXPECT_EQ(narrow.outputs<std::string>("watcher.seen").size(), 1U);
  EXPECT_THAT([&] { narrow.outputs<int>("till.total"); }, fails_with("not among the outputs"));
}

}  // namespace
}  // namespace tw::testing
