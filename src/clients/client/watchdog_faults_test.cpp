// Fail-safes that block, and commands that are slow.

#include <gtest/gtest.h>

#include <csignal>
#include <filesystem>
#include <fstream>
#include <future>
#include <latch>
#include <list>

#include "tagwarden/client_watchdog.hpp"

namespace tw {
namespace {

using namespace std::chrono_literals;

using detail::Lookout;

constexpr CommandSchedule patient{.period = 1h, .deadline = 1h};

bool comes_true(const std::function<bool()>& condition) {
  const Duration give_up = boot_time() + 90s;
  while (!condition() && boot_time() < give_up) std::this_thread::sleep_for(1ms);
  return condition();
}

TEST(Watchdog, BlockedFailSafesHoldUpNoOther) {
  constexpr std::size_t blocked = 20;
  std::vector devices(blocked + 1, CommandSchedule{.period = 1ms, .deadline = 1ms});
  devices.push_back(patient);
  std::latch unblock{1};
  std::atomic<bool> stopped = false;
  Lookout watchdog(devices, [&](std::size_t device) {
    if (device < blocked) return unblock.wait();
    stopped = true;
  });
  EXPECT_TRUE(comes_true([&] { return stopped.load(); }));
  if (stopped) {
    EXPECT_TRUE(watchdog.feed(Tag{1s}, 0s, blocked + 1));
    EXPECT_FALSE(watchdog.feed(Tag{1s}, 0s, 0));
  }
  unblock.count_down();
}

TEST(Watchdog, ACommandThatThrowsCannotUndoALapse) {
  std::atomic<int> fired = 0;
  Lookout watchdog(patient, [&] { ++fired; });
  const auto act = [&](bool fresh) {
    EXPECT_TRUE(fresh);
    watchdog.fire();
    EXPECT_TRUE(comes_true([&] { return fired == 1; }));
    throw std::runtime_error("no acknowledgement");
  };
  EXPECT_THROW(watchdog.supervise(Tag{1s}, 0s, act), std::runtime_error);
  EXPECT_TRUE(comes_true([&] { return fired == 2; }));
}

/// Returns whether the command was fresh.
bool fail_to_obey(Lookout& watchdog, Tag tag) {
  try {
    watchdog.supervise(tag, 0s, [](bool fresh) {
      if (fresh) throw std::runtime_error("the bus is down");
    });
    return false;
  } catch (const std::runtime_error&) {
    return true;
  }
}

TEST(Watchdog, CommandsThatThrowDoNotPutOffALapse) {
  std::atomic<int> fired = 0;
  Lookout watchdog({.period = 100ms, .deadline = 1h}, [&] { ++fired; });
  ASSERT_TRUE(watchdog.feed(Tag{1s}, 1h - 1s));
  Tag tag{2s};
  EXPECT_TRUE(comes_true([&] {
    fail_to_obey(watchdog, tag);
    tag.time += 1s;
    return fired > 0;
  }));
}

TEST(Watchdog, ACommandThatThrewMayBeTriedAgain) {
  std::atomic<int> fired = 0;
  {
    Lookout watchdog(patient, [&] { ++fired; });
    EXPECT_TRUE(watchdog.feed(Tag{1s}, 0s));
    EXPECT_TRUE(fail_to_obey(watchdog, Tag{3s}));
    EXPECT_FALSE(watchdog.feed(Tag{2s}, 0s));
    EXPECT_TRUE(watchdog.feed(Tag{3s}, 0s));
    EXPECT_FALSE(watchdog.feed(Tag{3s}, 0s));
  }
  EXPECT_EQ(fired, 0);
}

TEST(Watchdog, ACommandThatThrowsDuringALapseIsFollowedByTheFailSafe) {
  std::atomic<int> fired = 0;
  Lookout watchdog({.period = 1ms, .deadline = 1h}, [&] { ++fired; });
  ASSERT_TRUE(watchdog.feed(Tag{1s}, 1h - 1s));
  ASSERT_TRUE(comes_true([&] { return fired == 1; }));
  bool failed = false;
  ASSERT_TRUE(comes_true([&] { return failed = failed || fail_to_obey(watchdog, Tag{2s}); }));
  EXPECT_TRUE(comes_true([&] { return fired == 2; }));
}

TEST(Watchdog, TheFailSafeOfADeviceWhoseCommandsThrowHoldsUpTheirThreadForOneTurnAtMost) {
  int naps = 0;  // Each takes 100 us, or more.
  std::atomic<int> fired = 0;
  std::latch unblock{1};
  Lookout watchdog({.period = 1ms, .deadline = 1h}, [&] {
    if (++fired > 1) unblock.wait();
  });
  watchdog.nap_with([&](Duration time) {
    naps += fired > 1 ? 1 : 0;
    std::this_thread::sleep_for(time);
  });
  EXPECT_TRUE(watchdog.feed(Tag{1s}, 1h - 1s));
  EXPECT_TRUE(comes_true([&] { return fired == 1; }));
  EXPECT_TRUE(comes_true([&] { return !fail_to_obey(watchdog, Tag{2s}) && fired == 2; }));
  EXPECT_LE(naps, 51);
  unblock.count_down();
}

TEST(Watchdog, ABlockedFailSafeLeavesOtherDevicesTimeForTheirCommands) {
  int naps = 0;  // Each takes 100 us, or more.
  std::latch unblock{1};
  Lookout watchdog({patient, {.period = 1h, .deadline = 40ms}},
                   [&](std::size_t /*device*/) { unblock.wait(); });
  watchdog.nap_with([&](Duration time) {
    ++naps;
    std::this_thread::sleep_for(time);
  });
  watchdog.fire(0);
  EXPECT_FALSE(watchdog.feed(Tag{1s}, 0s, 0));
  EXPECT_LE(naps, 51);
  unblock.count_down();
}

TEST(Watchdog, AnExceptionThatDestroysItFiresTheFailSafe) {
  std::atomic<int> fired = 0;
  const auto control = [&] {
    const Watchdog watchdog({.period = 1h, .deadline = 1h, .has_own_watchdog = true}, [&] { ++fired; });
    throw std::runtime_error("the subscription has failed");
  };
  EXPECT_THROW(control(), std::runtime_error);
  EXPECT_EQ(fired, 1);
}

TEST(Watchdog, ASignalThatEndsTheProgramFiresTheFailSafesFirst) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  const auto control = [] {
    std::mutex bus;
    const auto stop = [&] {
      const std::scoped_lock lock(bus);
      std::fputs("stopped ", stderr);
    };
    const Lookout first(patient, stop);
    const Lookout second(patient, stop);
    const std::scoped_lock lock(bus);
    std::raise(SIGTERM);
  };
  EXPECT_EXIT(control(), testing::KilledBySignal(SIGTERM), "stopped stopped");
}

void raise_through_a_later_handler(int signal) {
  static void (*earlier)(int) = nullptr;
  earlier = std::signal(signal, [](int number) {
    if (earlier != SIG_DFL && earlier != SIG_IGN) earlier(number);
  });
  std::raise(signal);
  std::signal(signal, earlier);
}

TEST(Watchdog, AHangupThatAHandlerPassesOnEndsNothing) {
  Lookout watchdog(patient, [] {});
  raise_through_a_later_handler(SIGHUP);
  EXPECT_TRUE(watchdog.feed(Tag{1s}, 0s));
}

TEST(Watchdog, ATerminationThatAHandlerPassesOnEndsAProgramThatGoesOn) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  const auto control = [] {
    const Lookout watchdog(patient, [] { std::fputs("stopped", stderr); });
    raise_through_a_later_handler(SIGTERM);
    comes_true([] { return false; });
  };
  EXPECT_EXIT(control(), testing::KilledBySignal(SIGTERM), "stopped");
}

TEST(Watchdog, APauseAfterTheAgeWasReadCounts) {
  Lookout watchdog({.period = 1h, .deadline = 20ms}, [] {});
  const Age age{1ms, boot_time()};
  std::this_thread::sleep_for(20ms);
  EXPECT_FALSE(watchdog.feed(Tag{1s}, age));
}

TEST(Watchdog, StoppingAllOutlastsACommandAndTakesNoMore) {
  std::atomic<int> fired = 0;
  Lookout watchdog(patient, [&] { ++fired; });
  watchdog.supervise(Tag{1s}, 0s, [&](bool /*fresh*/) {
    EXPECT_FALSE(watchdog.stop_all(10ms));
    EXPECT_TRUE(comes_true([&] { return fired == 1; }));
  });
  EXPECT_TRUE(watchdog.stop_all(90s));
  EXPECT_EQ(fired, 2);
  EXPECT_FALSE(watchdog.feed(Tag{2s}, 0s));
}

TEST(Watchdog, WorkThatLingersHoldsUpItsDevicesCommandForOneTurnAtMost) {
  int looks = 0;  // They are 100 us apart, or more.
  Lookout watchdog(patient, [] {});
  watchdog.linger_while([&](std::size_t /*device*/) { return ++looks > 0; });
  watchdog.fire();
  EXPECT_FALSE(watchdog.feed(Tag{1s}, 0s));
  EXPECT_LT(looks, 60);
}

TEST(Watchdog, StoppingAllWithNoPatienceOutlastsTheWatchdog) {
  for (int round = 0; round < 500; ++round) {
    std::atomic<int> fired = 0;
    Lookout(std::vector{patient, patient}, [&](std::size_t /*device*/) { ++fired; }).stop_all(0s);
    ASSERT_EQ(fired, 2);
  }
}

TEST(Watchdog, StoppingAllIsHeardWhileTheTimersAreBeingLookedAt) {
  constexpr int devices = 5000;
  for (int round = 0; round < 100; ++round) {
    std::atomic<int> fired = 0;
    std::atomic<bool> has_started = false;
    // The first lapses at once, which has the timekeeper look at them all.
    std::vector schedules(devices + 1, patient);
    schedules.front() = {};
    Lookout watchdog(
        schedules, [&](std::size_t device) { fired += device > 0 ? 1 : 0; }, [&] { has_started = true; });
    while (!has_started) std::this_thread::yield();
    for (const Duration until = boot_time() + round * 200ns; boot_time() < until;) continue;
    watchdog.stop_all(0s);
    ASSERT_TRUE(comes_true([&] { return fired == devices; }));
  }
}

TEST(Watchdog, ACommandCanBeKeptWhileTheFailSafeRunsAndIsThenJudgedAfresh) {
  std::latch unblock{1};
  Lookout watchdog(patient, [&] { unblock.wait(); });
  watchdog.nap_with([](Duration /*time*/) { ADD_FAILURE(); });
  EXPECT_FALSE(watchdog.must_wait());
  const Duration fired_at = boot_time();
  watchdog.fire();
  EXPECT_TRUE(watchdog.must_wait() || boot_time() >= fired_at + 1s);
  // A fail-safe that is stuck is not waited for without end.
  EXPECT_TRUE(comes_true([&] { return !watchdog.must_wait(); }));
  EXPECT_FALSE(watchdog.feed(Tag{1s}, 0s));
  unblock.count_down();
  Time tag = 1s;
  EXPECT_TRUE(comes_true([&] { return watchdog.feed(Tag{++tag}, 0s); }));
}

TEST(Watchdog, ThoseThatShareACrewAreAllStoppedThoughSomeBlock) {
  constexpr int blocked = 6;
  constexpr int many = 100;
  std::latch unblock{1};
  std::atomic<int> fired = 0;
  {
    const auto crew = std::make_shared<detail::Crew>();
    std::list<Lookout> watchdogs;
    for (int number = 0; number < blocked + many; ++number) {
      watchdogs.emplace_back(
          crew, std::vector{CommandSchedule{.period = 1ms, .deadline = 1ms}},
          [&, number](std::size_t /*device*/) { number < blocked ? unblock.wait() : void(++fired); });
    }
    EXPECT_TRUE(comes_true([&] { return fired == many; }));
    // One that goes waits for its own calls, and for no others.
    watchdogs.back().fire();
    watchdogs.pop_back();
    EXPECT_EQ(fired, many + 1);
    unblock.count_down();
  }
  EXPECT_EQ(fired, many + 1);
}

int timekeepers() {
  int count = 0;
  for (const auto& thread : std::filesystem::directory_iterator{"/proc/self/task"}) {
    std::string name;
    std::ifstream{thread.path() / "comm"} >> name;
    count += name == "timekeeper" ? 1 : 0;
  }
  return count;
}

TEST(Watchdog, ManyShareOneTimekeeperAndOneThatIsBlockedOrGoneHoldsUpNoOther) {
  constexpr int many = 50;
  std::latch unblock{1};
  std::atomic<int> fired = 0;
  {
    std::list<Lookout> watchdogs;
    const Lookout blocked(CommandSchedule{}, [&] { unblock.wait(); });
    for (int number = 0; number < many; ++number) {
      const Lookout gone(patient, [] { ADD_FAILURE(); });
      watchdogs.emplace_back(CommandSchedule{.period = 1ms * (many - number), .deadline = 1h},
                             [&] { ++fired; });
    }
    // Each has an hour, until a command that has almost used that up.
    for (Lookout& watchdog : watchdogs) {
      if (!watchdog.feed(Tag{1s}, 1h - 50ms)) watchdog.fire();
    }
    EXPECT_TRUE(comes_true([&] { return fired == many; }));
    EXPECT_EQ(timekeepers(), 1);
    unblock.count_down();
  }
  EXPECT_EQ(fired, many);
  EXPECT_TRUE(comes_true([] { return timekeepers() == 0; }));
}

}  // namespace
}  // namespace tw
