#include "report/release_scribe.hpp"

namespace tw::report {
namespace {

constexpr std::size_t most_waiting = std::size_t{1} << 17U;
constexpr Duration wait_for_room = std::chrono::microseconds{500};

}  // namespace

ReleaseScribe::ReleaseScribe(const std::filesystem::path& folder)
    : writer_(folder), queue_(most_waiting), thread_([this](const std::stop_token& stop) { write(stop); }) {}

ReleaseScribe::~ReleaseScribe() {
  thread_.request_stop();
  woken_.post();
}

void ReleaseScribe::record(const history::ReleaseSample& release) {
  while (!failed_ && !queue_.push(release)) {
    flush();
    std::this_thread::sleep_for(wait_for_room);
  }
  if (failed_) std::rethrow_exception(failure_);
  unflushed_ = true;
}

void ReleaseScribe::flush() {
  if (std::exchange(unflushed_, false)) woken_.post();
}

void ReleaseScribe::write(const std::stop_token& stop) {
  ::pthread_setname_np(::pthread_self(), "releases");
  try {
    for (bool last = false; !last;) {
      woken_.wait();
      last = stop.stop_requested();
      queue_.consume_all([this](const history::ReleaseSample& release) { writer_.record(release); });
    }
  } catch (const std::exception&) {
    failure_ = std::current_exception();
    failed_ = true;
  }
}

}  // namespace tw::report
