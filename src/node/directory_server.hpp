#pragma once

#include <functional>
#include <thread>

#include "directory/directory.hpp"
#include "net/client_table.hpp"

namespace tw::node {

/// Answers clients' questions on a thread of its own, since the first one has to load the whole plan.
class DirectoryServer {
 public:
  using OnExit = std::function<void(const protocol::StopOutcome&)>;

  /// Both functions are called on the server's thread.
  DirectoryServer(const net::Station& station, std::function<Plan()> load_plan, OnExit on_exit);
  ~DirectoryServer();
  DirectoryServer(const DirectoryServer&) = delete;
  DirectoryServer& operator=(const DirectoryServer&) = delete;

  /// Takes a call whose Hello has been checked. Any thread may call it.
  void answer(net::Stream stream);

 private:
  void on_frame(net::ClientTable::Id client, ByteView frame);
  directory::Directory& directory();

  std::function<Plan()> load_plan_;
  OnExit on_exit_;
  net::EventLoop loop_;
  net::ClientTable clients_;
  std::optional<Plan> plan_;
  std::optional<directory::Directory> directory_;
  bool quitting_ = false;
  std::jthread thread_;
};

}  // namespace tw::node
