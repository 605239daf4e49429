#include "framing/look_up.hpp"

#include <dlfcn.h>
#include <gmock/gmock.h>
#include <pthread.h>

#include <bit>
#include <thread>

namespace {

/// For each thread that was to be detached.
std::vector<bool>& had_ended() {
  static std::vector<bool> all;
  return all;
}

}  // namespace

// As the C library's, when its caller loses the processor half way.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): the C library's names are reserved.
extern "C" int pthread_detach(pthread_t thread) noexcept {
  std::this_thread::sleep_for(std::chrono::milliseconds{200});
  if (had_ended().emplace_back(::pthread_tryjoin_np(thread, nullptr) == 0)) return 0;
  return std::bit_cast<int (*)(pthread_t)>(::dlsym(RTLD_NEXT, "pthread_detach"))(thread);
}

namespace tw::framing {
namespace {

TEST(LookUp, KeepsItsContextRunningAndItsThreadCannotEndWhileItIsBeingDetached) {
  boost::asio::io_context io;
  HostAddresses found;
  look_up(io, "localhost",
          [&](boost::system::error_code /*error*/, const HostAddresses& addresses) { found = addresses; });
  io.run();
  EXPECT_FALSE(found.empty());
  EXPECT_THAT(had_ended(), testing::ElementsAre(false));
}

}  // namespace
}  // namespace tw::framing
