#pragma once

#include <boost/asio/thread_pool.hpp>
#include <condition_variable>
#include <future>

#include "black_box/desk.hpp"
#include "black_box/fresh_entries.hpp"
#include "node/holdings.hpp"
#include "protocol/directory.hpp"

namespace tw::node {

/// The two threads of a node's black box. One records, and one answers tools. Any thread may call it, and
/// only `finish` waits for them.
class BlackBox {
 public:
  BlackBox(const folder::FolderView& folder, const Holdings& holdings,
           std::function<protocol::NodeStatus()> status);
  ~BlackBox();

  /// Once the logs are open.
  void start();
  void set(std::uint64_t version, const BlackBoxSpec& spec);
  /// They last as long as this.
  black_box::FreshEntries& fresh_entries(ShardId shard);
  /// `take` is called on another thread, with a reply that is ready.
  void ask(Bytes request, std::function<void(std::shared_future<Bytes>)> take);
  /// As black_box::Recorder has it.
  [[nodiscard]] std::string failure() const;
  /// Records the rest, and answers no more. Returns whether that was done in time.
  bool finish(Duration patience);

 private:
  struct Settings {
    std::optional<std::uint64_t> version;  // None until a shard has told.
    BlackBoxSpec spec;
  };

  void record();
  [[nodiscard]] Settings settings() const;

  const folder::FolderView& folder_;
  const Holdings& holdings_;
  mutable std::mutex mutex_;  // For the next four.
  std::map<ShardId, black_box::FreshEntries> fresh_;
  Settings settings_;
  std::string failure_;
  std::optional<Duration> busy_since_;
  std::condition_variable_any changed_;
  std::stop_source leaving_;
  black_box::Desk desk_;
  std::future<void> recorded_;
  boost::asio::thread_pool answerer_{1};
};

}  // namespace tw::node
