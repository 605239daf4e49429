// A device is stopped however its program ends.

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/file.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <fstream>

#include "base/scratch_directory.hpp"
#include "tagwarden/client_watchdog.hpp"

namespace tw {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::ThrowsMessage;

/// The device hears by a pipe with a name, so that a command can reach it too.
class Survival : public testing::Test {
 protected:
  Survival() {
    ::mkfifo(line_.c_str(), S_IRWXU);
    file_ = ::open(line_.c_str(), O_RDWR | O_NONBLOCK);
  }
  ~Survival() override { ::close(file_); }

  [[nodiscard]] WatchedDevice by_write(Duration span = 1h) const {
    return {span, span, StopWrite{file_, "S"}};
  }
  [[nodiscard]] WatchedDevice by_command(Duration span = 1h, const std::string& first = "") const {
    return {.period = span, .deadline = span, .command = {"sh", "-c", first + "printf S > \"$0\"", line_}};
  }
  void say(char word) const { std::ignore = ::write(file_, &word, 1); }

  /// All that has come, through the first `last`.
  [[nodiscard]] std::string hear_through(char last) const {
    std::string heard;
    pollfd more{.fd = file_, .events = POLLIN, .revents = 0};
    for (char word = 0; word != last && ::poll(&more, 1, 90'000) == 1 && ::read(file_, &word, 1) == 1;)
      heard += word;
    return heard;
  }

  /// On a slow host, a second run for the last controller may come before the G.
  [[nodiscard]] std::string hear_after_go(char last = 'S') const {
    EXPECT_THAT(hear_through('G'), testing::EndsWith("G"));
    return hear_through(last);
  }

  /// A controller that says G, and then does that.
  pid_t start_controller(const WatchedDevice& device, const std::function<void()>& then) const {
    const pid_t child = ::fork();
    if (child != 0) return child;
    ::setsid();
    {
      Watchdog watchdog{device};
      watchdog.supervise(Tag{1s}, 0s, [&](bool /*fresh*/) { say('G'); });
      then();
    }
    std::_Exit(0);
  }

  ScratchDirectory scratch_;
  std::string line_ = scratch_.path() / "line";
  int file_ = -1;
};

TEST_F(Survival, AWriteOrACommandStopsTheDeviceHoweverTheProgramEnds) {
  const std::vector<std::function<void()>> ends{[] { ::kill(0, SIGKILL); }, [] { std::_Exit(3); },
                                                [] { ::execlp("true", "true", nullptr); }, [] {}};
  for (const WatchedDevice& device : {by_write(), by_command()}) {
    for (const auto& end : ends) {
      ::waitpid(start_controller(device, end), nullptr, 0);
      EXPECT_EQ(hear_after_go(), "S");
    }
  }
}

TEST_F(Survival, TheCommandIsRunAgainAndAgainWhileTheProgramIsSuspended) {
  const pid_t controller = start_controller(by_command(20ms), [] { std::raise(SIGSTOP); });
  ::waitpid(controller, nullptr, WUNTRACED);
  say('P');
  EXPECT_THAT(hear_through('P'), testing::EndsWith("P"));
  for (int runs = 0; runs < 3; ++runs) EXPECT_EQ(hear_through('S'), "S");
  ::kill(controller, SIGKILL);
  ::waitpid(controller, nullptr, 0);
}

TEST_F(Survival, ACommandThatFailsIsTriedAgainAfterTheEnd) {
  for (const bool is_killed : {true, false}) {
    const WatchedDevice device = by_command(1h, "[ -e \"$0.up\" ] || { printf F > \"$0\"; exit 1; }; ");
    std::filesystem::remove(line_ + ".up");
    ::waitpid(start_controller(device,
                               [&] {
                                 if (is_killed) ::kill(0, SIGKILL);
                               }),
              nullptr, 0);
    EXPECT_EQ(hear_after_go('F'), "F");
    const std::ofstream device_is_back{line_ + ".up"};
    EXPECT_THAT(hear_through('S'), testing::EndsWith("S"));
  }
}

TEST_F(Survival, ACommandThatPrintsWorksThoughTheProgramsLogHasNoReader) {
  const auto lose_log = [] {
    std::array<int, 2> ends{};
    std::ignore = ::pipe(ends.data());
    ::dup2(ends[1], STDERR_FILENO);
    ::close(ends[0]);
  };
  const WatchedDevice device = by_command(1h, "echo stopping >&2; ");
  ::waitpid(start_controller(device, [&] { lose_log(), ::kill(0, SIGKILL); }), nullptr, 0);
  EXPECT_EQ(hear_after_go(), "S");
  ::waitpid(start_controller(device, lose_log), nullptr, 0);
  EXPECT_EQ(hear_after_go(), "S");
}

TEST_F(Survival, ARunThatHangsIsFollowedByAnother) {
  const WatchedDevice device = by_command(1h, "mkdir \"$0.hung\" && sleep 600; ");
  ::waitpid(start_controller(device, [] { ::kill(0, SIGKILL); }), nullptr, 0);
  EXPECT_EQ(hear_after_go(), "S");
  std::filesystem::remove(line_ + ".hung");
  EXPECT_TRUE(Watchdog{device}.stop_all(90s));
  EXPECT_EQ(hear_through('S'), "S");
}

TEST_F(Survival, ARunThatIsSlowIsLeftToFinish) {
  EXPECT_TRUE(Watchdog{by_command(1h, "mkdir \"$0.first\" || exit 1; sleep 2; ")}.stop_all(90s));
  EXPECT_EQ(hear_through('S'), "S");
}

TEST_F(Survival, TheCommandGetsALockThatTheKilledProgramHeld) {
  const auto hold_and_die = [&] {
    ::flock(::open(line_.c_str(), O_RDWR), LOCK_EX);
    ::kill(0, SIGKILL);
  };
  ::waitpid(start_controller(by_command(1h, "flock -n \"$0\" "), hold_and_die), nullptr, 0);
  EXPECT_EQ(hear_after_go(), "S");
}

TEST_F(Survival, ALapseMakesTheWriteAndRunsTheCommandWhichNoCommandOvertakes) {
  WatchedDevice device = by_command(1ms, "until [ -e \"$0.up\" ]; do sleep 0.01; done; ");
  device.write = {file_, "W"};
  device.deadline = 1h;
  Watchdog watchdog{device, [&] { say('C'); }};
  watchdog.fire();
  EXPECT_EQ(hear_through('C'), "WC");
  EXPECT_FALSE(watchdog.feed(Tag{1s}, 0s));
  const std::ofstream device_answers{line_ + ".up"};
  EXPECT_EQ(hear_through('S'), "S");
  while (!watchdog.feed(Tag{2s}, 0s)) std::this_thread::sleep_for(1ms);
}

TEST_F(Survival, ADeviceThatHasHungUpDoesNotEndTheProgram) {
  const auto control = [&] {
    std::signal(SIGPIPE, SIG_DFL);
    std::array<int, 2> ends{};
    ::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data());
    ::close(ends[1]);
    Watchdog{WatchedDevice{1h, 1h, StopWrite{ends[0], "S"}}}.stop_all(forever);
    say('A');
  };
  int status = -1;
  ::waitpid(start_controller(by_write(), control), &status, 0);
  EXPECT_EQ(status, 0);
  EXPECT_EQ(hear_through('S'), "GAS");
}

TEST_F(Survival, ADeviceThatCouldRunOnIsRefused) {
  const auto expect_refusal = [](const WatchedDevice& device, const std::function<void()>& fail_safe,
                                 const char* cause) {
    EXPECT_THAT([&] { Watchdog(device, fail_safe); }, ThrowsMessage<ClientError>(HasSubstr(cause)));
  };
  expect_refusal(
      {1h, 1h}, [] {}, "would run on");
  expect_refusal({.period = 1h, .deadline = 1h, .has_own_watchdog = true}, nullptr, "nothing would stop it");
  expect_refusal({.period = 1h, .deadline = 1h, .command = {"sh -c true"}}, nullptr, "no program");
  ::fcntl(file_, F_SETFL, 0);
  expect_refusal(by_write(), nullptr, "O_NONBLOCK");
}

}  // namespace
}  // namespace tw
