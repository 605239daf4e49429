#include "os/cut_files.hpp"

#include <gtest/gtest.h>

#include <csignal>

namespace tw::os {
namespace {

TEST(CutFiles, ABusErrorThatALaterHandlerPassesOnEndsTheProcess) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  const auto run = [] {
    static struct sigaction earlier {};
    static int calls = 0;
    name_files_that_are_cut_short();
    struct sigaction later {};
    later.sa_flags = SA_SIGINFO;
    later.sa_sigaction = [](int signal, siginfo_t* info, void* context) {
      if (++calls > 1) std::_Exit(0);
      earlier.sa_sigaction(signal, info, context);
    };
    ::sigaction(SIGBUS, &later, &earlier);
    std::raise(SIGBUS);
  };
  EXPECT_EXIT(run(), testing::KilledBySignal(SIGBUS), "");
}

}  // namespace
}  // namespace tw::os
