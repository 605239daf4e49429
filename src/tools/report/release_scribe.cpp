#include "report/release_scribe.hpp"

#include <utility>

namespace tw::report {
namespace {

constexpr std::size_t most_waiting = std::size_t{1} << 17U;
constexpr Duration wait_for_room = std::chrono::microseconds{500};

}  // namespace

ReleaseScribe::ReleaseScribe(const std::filesystem::path& folder)
    : writer_(folder), queue_(most_waiting), thread_([this](const std::stop_token& stop) { write(stop); }) {}

ReleaseScribe::~ReleaseScribe() {
  thread_.request_stop();
  news_.ring();
}

void ReleaseScribe::record(const history::ReleaseSample& release) {
  while (!failed_ && !queue_.push(release)) {
    hand_over();
    std::this_thread::sleep_for(wait_for_room);
  }
  if (failed_) std::rethrow_exception(failure_);
  has_news_ = true;
}

void ReleaseScribe::hand_over() {
  if (std::exchange(has_news_, false)) news_.ring();
}

void ReleaseScribe::write(const std::stop_token& stop) {
  try {
    for (bool last = false; !last;) {
      news_.wait();
      last = stop.stop_requested();
      queue_.consume_all([this](const history::ReleaseSample& release) { writer_.record(release); });
    }
  } catch (const std::exception&) {
    failure_ = std::current_exception();
    failed_ = true;
  }
}

}  // namespace tw::report
