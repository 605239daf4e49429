#include "node/logging.hpp"

#include <spdlog/async.h>
#include <spdlog/sinks/dist_sink.h>
#include <spdlog/sinks/stdout_sinks.h>

#include <future>
#include <set>

#include "base/printable.hpp"

namespace tw::node {
namespace {

class RepeatFilter final : public spdlog::sinks::dist_sink_mt {
 protected:
  void sink_it_(const spdlog::details::log_msg& line) override {
    if (std::chrono::abs(line.time - since_) > std::chrono::seconds{10}) {
      since_ = line.time;
      shown_.clear();
    }
    const bool fresh =
        line.level != spdlog::level::warn || shown_.emplace(line.payload.data(), line.payload.size()).second;
    if (!fresh) return;
    const std::string text = printable_lines({line.payload.data(), line.payload.size()});
    spdlog::details::log_msg shown = line;
    shown.payload = text;
    dist_sink::sink_it_(shown);
  }

 private:
  spdlog::log_clock::time_point since_;
  std::set<std::string> shown_;
};

/// A write cannot be called off, so it gets a thread that can be left behind.
bool ends_in_time(std::packaged_task<void()> writing) {
  const std::future<void> ended = writing.get_future();
  std::thread writer{std::move(writing)};
  const bool in_time = ended.wait_for(std::chrono::seconds{2}) == std::future_status::ready;
  in_time ? writer.join() : writer.detach();
  return in_time;
}

}  // namespace

Logging::Logging(const std::string& node_name, bool quiet)
    : writer_(std::make_shared<spdlog::details::thread_pool>(1024, 1)) {
  const auto filter = std::make_shared<RepeatFilter>();
  // Not `stderr` itself, whose lock a blocked write would hold against every other thread.
  static FILE* const stream = ::fdopen(STDERR_FILENO, "w");
  filter->add_sink(std::make_shared<spdlog::sinks::stdout_sink_base<spdlog::details::console_nullmutex>>(
      stream != nullptr ? stream : stderr));
  const auto logger = std::make_shared<spdlog::async_logger>(node_name, filter, writer_,
                                                             spdlog::async_overflow_policy::overrun_oldest);
  logger->set_pattern("%T.%e %n %l: %v");
  logger->set_level(quiet ? spdlog::level::warn : spdlog::level::info);
  spdlog::set_default_logger(logger);
}

bool Logging::finish() {
  if (!writer_) return true;
  spdlog::default_logger_raw()->set_level(spdlog::level::off);
  return ends_in_time(
      std::packaged_task<void()>{[writer = std::move(writer_)]() mutable { writer.reset(); }});
}

bool finish_printing() {
  const bool printed = ends_in_time(std::packaged_task<void()>{[] { std::fflush(stdout); }});
  if (!printed) spdlog::error("nobody reads its standard output, so what sinks printed last is lost");
  return printed;
}

}  // namespace tw::node
