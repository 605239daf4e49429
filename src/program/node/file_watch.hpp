#pragma once

// Reading the files that other nodes offer during a change. Nothing here blocks, so that a node which has
// frozen holds up no call to another. One thread at a time may use it.

#include <set>

#include "change/order.hpp"
#include "client/connection.hpp"

namespace tw::node {

class FileWatch;

/// The nodes of an order, by their positions in it.
class ChangePeers {
 public:
  /// `filed` may be from before a node moved, or the node may have moved since the order. So both are tried.
  ChangePeers(const change::Order& order, const Cluster& filed,
              std::shared_ptr<trust::Credentials> credentials);

  /// Lets every watch ask and hear. It waits that long at most for an answer.
  void turn(Duration wait);
  /// It stands still while `turn` is not called, since nobody is heard then.
  [[nodiscard]] Duration now() const { return now_; }

 private:
  friend class FileWatch;

  boost::asio::io_context io_;
  boost::asio::executor_work_guard<boost::asio::io_context::executor_type> work_{io_.get_executor()};
  std::shared_ptr<trust::Credentials> credentials_;
  std::vector<std::array<client::Address, 2>> addresses_;  // The last that answered comes first.
  std::set<FileWatch*> watches_;
  Duration now_{};
  std::chrono::steady_clock::time_point turned_at_ = std::chrono::steady_clock::now();
};

/// Asks one node for one file at intervals.
class FileWatch {
 public:
  enum class Wants : std::uint8_t { content, news, presence };  // With `news`, it never stops asking.

  /// `peers` outlives this.
  FileWatch(ChangePeers& peers, std::size_t node, std::string name, Wants wants, Duration interval);
  ~FileWatch() { peers_.watches_.erase(this); }
  FileWatch(const FileWatch&) = delete;
  FileWatch& operator=(const FileWatch&) = delete;

  /// As it last came whole. With `presence` it has no bytes.
  std::optional<Bytes> file;

  /// Since the node last answered, and since it last sent some of the file.
  [[nodiscard]] Duration silence() const { return peers_.now() - answered_at_; }
  [[nodiscard]] Duration lull() const { return peers_.now() - served_at_; }
  [[nodiscard]] bool is_missing() const { return answered_at_ > served_at_; }
  /// Since its last answer, its host has ended or refused a call. So its process has gone.
  [[nodiscard]] bool has_hung_up() const { return has_hung_up_; }

 private:
  friend class ChangePeers;

  void poll();
  void ask();
  void on_answer(const protocol::Answer& answer);
  void give_up_call();

  ChangePeers& peers_;
  std::size_t node_;
  std::string name_;
  Wants wants_;
  Duration interval_;
  std::array<client::Address, 2> addresses_ = peers_.addresses_.at(node_);  // The one in use comes first.
  std::unique_ptr<client::Connection> call_;
  client::AnswerLimit limit_;
  Bytes pieces_;
  std::optional<Duration> asked_at_;  // While an answer is awaited.
  Duration ask_at_{};
  Duration answered_at_ = peers_.now();
  Duration served_at_ = answered_at_;
  bool has_hung_up_ = false;
};

}  // namespace tw::node
