#pragma once

#include <thread>

#include "web/watch.hpp"

namespace tw::web {

/// Answers the page's questions on a thread of its own, so that a slow one never delays a scrape. While
/// nobody looks it holds no plan and asks no node.
class Dashboard {
 public:
  explicit Dashboard(Site site);
  ~Dashboard() { io_.stop(); }
  Dashboard(const Dashboard&) = delete;
  Dashboard& operator=(const Dashboard&) = delete;

  /// Any thread may call it.
  void answer(Request request, Respond respond);

 private:
  Response answer_now(const Request& request);

  Site site_;
  boost::asio::io_context io_{1};
  std::optional<Watch> watch_;
  client::Alarm forget_;
  std::atomic<std::size_t> waiting_ = 0;
  std::jthread thread_;
};

}  // namespace tw::web
