#include "net/deputy.hpp"

#include <gmock/gmock.h>
#include <sched.h>

#include <filesystem>

#include "os/priority.hpp"

namespace tw::net {
namespace {

std::vector<int> priorities_of_threads() {
  std::vector<int> priorities;
  for (const auto& task : std::filesystem::directory_iterator{"/proc/self/task"}) {
    if (sched_param parameters{}; ::sched_getparam(std::stoi(task.path().filename()), &parameters) == 0)
      priorities.push_back(parameters.sched_priority);
  }
  return priorities;
}

TEST(Deputy, OutranksAWorkerThatNeverLeavesTheirOneProcessor) {
  std::vector<int> priorities;
  std::jthread{[&] {
    cpu_set_t one{};
    CPU_SET(::sched_getcpu(), &one);
    if (::sched_setaffinity(0, sizeof one, &one) != 0 || !os::set_priority(os::Priority::sync)) return;
    os::set_priority(os::Priority::worker);
    Deputy deputy{[](const shard::Sign& /*sign*/) {}};
    deputy.begin({{.to = {1, 0}, .frame = {}, .repeat_for = forever}});
    priorities = priorities_of_threads();
    deputy.end();
  }}.join();
  if (priorities.empty()) GTEST_SKIP() << "real-time priority is not permitted";
  EXPECT_THAT(priorities, testing::Contains(static_cast<int>(os::Priority::sync)));
}

}  // namespace
}  // namespace tw::net
