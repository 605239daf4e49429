#include "net/seats.hpp"

#include <gtest/gtest.h>

#include <vector>

namespace tw::net {
namespace {

std::vector<Seat> take_all(Seats& seats, const std::string& holder, bool privileged) {
  std::vector<Seat> taken;
  while (Seat seat = seats.take(holder, privileged)) taken.push_back(std::move(seat));
  return taken;
}

TEST(Seats, NoHolderTakesThemAllAndTheLastAreForThePrivileged) {
  Seats seats{80};
  std::vector<std::vector<Seat>> held;
  std::size_t taken = 0;
  for (int holder = 0; holder < 20; ++holder)
    taken += held.emplace_back(take_all(seats, std::to_string(holder), false)).size();
  EXPECT_EQ(held.front().size(), 35);
  EXPECT_EQ(taken, 70);
  EXPECT_EQ(take_all(seats, "operator", true).size(), 5);
  held.clear();
  EXPECT_EQ(take_all(seats, "0", false).size(), 35);
}

TEST(CallerLimits, LeaveTheNodeItsOwnAndAtLeastHalf) {
  const auto total = [](CallerLimits limits) { return limits.handshakes + limits.seats; };
  EXPECT_EQ(total(CallerLimits::within(1024, 200)), 512);
  EXPECT_EQ(total(CallerLimits::within(1024, 900)), 124);
  EXPECT_EQ(CallerLimits::within(524'288, 900).handshakes, 2048);
}

}  // namespace
}  // namespace tw::net
