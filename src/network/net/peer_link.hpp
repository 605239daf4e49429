#pragma once

// A worker's one connection to a worker on another node.
//
// Either side may call, so a node that has just started need not wait for the others' next try. A call is
// Hello, Welcome, then a secret, by which the caller also says that it is content with the answer. Until that
// has come, the called side keeps its old connection: the call may be a stale one that waited out a pause.
//
// A node whose certificate has been renewed calls again while the old connection still works.
//
// An end that has no use for an idle connection says so, and the other closes it if it has none either.

#include <mutex>
#include <random>

#include "framing/dial.hpp"
#include "net/conduit.hpp"
#include "net/dialer.hpp"
#include "net/station.hpp"

namespace tw::net {

class PeerLink {
 public:
  PeerLink(EventLoop& loop, Exchange& exchange, const Station& station, Receiver& receiver,
           WorkerAddress self, WorkerAddress peer);
  ~PeerLink();
  PeerLink(const PeerLink&) = delete;
  PeerLink& operator=(const PeerLink&) = delete;

  /// The frame waits while a call is under way. It is dropped if the call fails or the queue is full.
  void send(Flow flow, ByteView head, const SharedBytes& body);
  /// The frame is dropped unless there is a connection.
  void send_at_once(Flow flow, ByteView frame) {
    if (connection_) connection_->send_at_once(flow, frame);
  }
  /// Connects now and after every loss, whether or not there is anything to send.
  void keep_connected();
  /// Once there is a connection, it stays however idle it is.
  void keep_open() { stays_open_ = true; }
  void stop_keeping() { kept_ = stays_open_ = false; }
  /// Offers to close the connection if it has carried nothing since the last call.
  void review_use();
  /// Takes a call from the peer, whose Hello has been checked.
  void answer(Stream stream);

  [[nodiscard]] bool is_connected() const { return connection_ != nullptr; }
  /// A call has failed since it was last connected.
  [[nodiscard]] bool is_failing() const { return failing_since_.has_value(); }
  /// The same, and not because either node turns the other down.
  [[nodiscard]] bool is_cut_off() const { return is_failing() && !refused_; }

 private:
  enum class Phase : std::uint8_t { idle, connecting, greeting, answering, resting };

  /// Lets the dialer's thread answer for as long as the link is there.
  struct Lifeline {
    std::mutex mutex;
    bool cut = false;
  };

  struct Waiting {
    Flow flow = 0;
    Bytes head;
    SharedBytes body;
  };

  void call();
  void secure(Tcp::socket socket);
  void on_secured(Dialer::Outcome outcome);
  void greet(Stream stream);
  void on_greeting(ByteView frame);
  [[nodiscard]] std::optional<std::string> objection_to(ByteView reply) const;
  void establish(ByteView secret);
  void on_frame(ByteView frame);
  [[nodiscard]] bool is_idle() const { return connection_ && !kept_ && !stays_open_ && !used_; }
  void watch_certificates();
  void lose(const std::string& reason, bool fault);

  void begin_attempt(Stream stream);
  void await_answer();
  std::vector<Waiting> take_waiting();
  void end_attempt();
  void fail_attempt(const std::string& reason, bool refusal);
  void rest(Duration pause);
  Duration jittered(Duration most);
  void after(Duration wait, std::function<void()> action);
  [[nodiscard]] Duration patience() const;

  EventLoop& loop_;
  Exchange& exchange_;
  const Station& station_;
  Receiver& receiver_;
  WorkerAddress self_;
  WorkerAddress peer_;
  std::shared_ptr<Conduit> connection_;
  std::uint64_t connection_number_ = 0;  // That of the attempt which made it.
  std::shared_ptr<Conduit> replaced_;    // Left for the peer to close, once it has changed over.
  std::vector<Waiting> waiting_;
  std::size_t waiting_bytes_ = 0;
  bool wanted_ = false;
  bool kept_ = false;
  bool stays_open_ = false;
  bool used_ = false;  // These two are since the last review.
  bool offered_to_close_ = false;

  // The call that is being made or answered.
  Phase phase_ = Phase::idle;
  std::uint64_t attempt_number_ = 0;  // Handlers of an earlier attempt find it changed, and do nothing.
  std::shared_ptr<Conduit> attempt_;
  std::shared_ptr<Lifeline> lifeline_ = std::make_shared<Lifeline>();
  std::optional<framing::Dial> dial_;
  asio::steady_timer timer_;
  Time greeted_at_{};
  bool turned_away_ = false;
  bool lacked_socket_ = false;
  bool refused_ = false;
  Duration backoff_{};
  std::chrono::steady_clock::time_point called_at_;
  std::optional<std::chrono::steady_clock::time_point> failing_since_;
  std::string last_failure_;  // The last that was reported.
  std::minstd_rand jitter_{std::random_device{}()};
};

}  // namespace tw::net
