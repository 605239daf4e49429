#include "report/release_scribe.hpp"

namespace tw::report {
namespace {

constexpr std::size_t most_waiting = std::size_t{1} << 17U;
/// Samples come in bursts, and one wake-up should serve a whole one.
constexpr Duration rest = std::chrono::microseconds{500};

}  // namespace

ReleaseScribe::ReleaseScribe(const std::filesystem::path& folder)
    : writer_(folder), queue_(most_waiting), thread_([this](const std::stop_token& stop) { write(stop); }) {}

ReleaseScribe::~ReleaseScribe() {
  thread_.request_stop();
  wake();
}

void ReleaseScribe::record(const history::ReleaseSample& release) {
  while (!failed_ && !queue_.push(release)) std::this_thread::sleep_for(rest);
  if (failed_) std::rethrow_exception(failure_);
  wake();
}

void ReleaseScribe::wake() {
  if (!woken_.exchange(true)) woken_.notify_one();
}

void ReleaseScribe::write(const std::stop_token& stop) {
  try {
    for (bool last = false; !last; std::this_thread::sleep_for(rest)) {
      woken_.wait(false);
      woken_.exchange(false);
      last = stop.stop_requested();
      queue_.consume_all([this](const history::ReleaseSample& release) { writer_.record(release); });
    }
  } catch (const std::exception&) {
    failure_ = std::current_exception();
    failed_ = true;
  }
}

}  // namespace tw::report
