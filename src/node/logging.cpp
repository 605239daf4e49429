#include "node/logging.hpp"

#include <spdlog/async.h>
#include <spdlog/sinks/dist_sink.h>
#include <spdlog/sinks/stdout_sinks.h>

#include <set>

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
    if (fresh) dist_sink::sink_it_(line);
  }

 private:
  spdlog::log_clock::time_point since_;
  std::set<std::string> shown_;
};

}  // namespace

Logging::Logging(const std::string& node_name, bool quiet) {
  const auto filter = std::make_shared<RepeatFilter>();
  filter->add_sink(std::make_shared<spdlog::sinks::stderr_sink_mt>());
  spdlog::init_thread_pool(1024, 1);
  const auto logger = std::make_shared<spdlog::async_logger>(node_name, filter, spdlog::thread_pool(),
                                                             spdlog::async_overflow_policy::overrun_oldest);
  logger->set_pattern("%T.%e %n %l: %v");
  logger->set_level(quiet ? spdlog::level::warn : spdlog::level::info);
  spdlog::set_default_logger(logger);
}

Logging::~Logging() {
  const auto logger = spdlog::default_logger();  // Freed only once the logging thread has been joined.
  spdlog::shutdown();
}

}  // namespace tw::node
