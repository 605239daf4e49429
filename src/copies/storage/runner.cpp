#include "storage/runner.hpp"

#include <pthread.h>

#include <array>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <thread>

namespace tw::storage {
namespace {

namespace asio = boost::asio;

constexpr auto pause = std::chrono::milliseconds{50};
constexpr std::array<const char*, lane_count> thread_names{"tw-log-sync", "tw-log-read", "tw-log-tidy"};

class ThreadRunner final : public Runner {
 public:
  explicit ThreadRunner(const std::function<void(Lane)>& on_start) {
    for (const Lane lane : {Lane::sync, Lane::read, Lane::tidy}) {
      asio::post(pool(lane), [lane, on_start] {
        pthread_setname_np(pthread_self(), thread_names[static_cast<std::size_t>(lane)]);
        if (on_start) on_start(lane);
      });
    }
  }
  ~ThreadRunner() override {
    pool(Lane::sync).join();
    for (asio::thread_pool& each : pools_) each.stop();
    for (asio::thread_pool& each : pools_) each.join();
  }

  void post(Lane lane, Job job) override { asio::post(pool(lane), std::move(job)); }

  // A timer would take three descriptors, just when the log is in trouble. So the slow lane sleeps.
  void post_later(Lane lane, Job job) override {
    post(Lane::tidy, [this, lane, job = std::move(job), until = std::chrono::steady_clock::now() + pause] {
      std::this_thread::sleep_until(until);
      post(lane, job);
    });
  }

 private:
  asio::thread_pool& pool(Lane lane) { return pools_[static_cast<std::size_t>(lane)]; }

  std::array<asio::thread_pool, lane_count> pools_{asio::thread_pool{1}, asio::thread_pool{1},
                                                   asio::thread_pool{1}};
};

}  // namespace

std::unique_ptr<Runner> make_thread_runner(const std::function<void(Lane)>& on_start) {
  return std::make_unique<ThreadRunner>(on_start);
}

}  // namespace tw::storage
