#pragma once

#include <boost/asio/posix/stream_descriptor.hpp>
#include <thread>
#include <unordered_map>

#include "base/dense_memory.hpp"
#include "courier/datagram_batches.hpp"
#include "courier/timetable.hpp"
#include "net/connection.hpp"
#include "net/mailbox.hpp"
#include "net/shared_ping.hpp"
#include "net/shared_turns.hpp"
#include "net/station.hpp"
#include "net/tag_clock.hpp"

namespace tw::net {

/// A shard of this node, as one client may use it.
struct Destination {
  BatchTaker* desk = nullptr;
  std::shared_ptr<const protocol::Permit> permit;
};
/// Gives none for a shard that the node cannot have. It is called on the edge's threads.
using Destinations = std::function<std::optional<Destination>(ShardId)>;

/// Each tunnel of one certificate's holder has this.
struct HolderShare {
  SharedCount unhandled = std::allocate_shared<std::atomic<std::size_t>>(DenseAllocator<char>{});
};

/// Serves some of a node's tunnels. In each turn it reads all their datagrams, hands each worker one batch,
/// and writes to those that have something due. A tunnel with nothing to do costs it nothing.
class EdgeThread {
 public:
  static constexpr std::size_t max_calls_in_tunnel = 4096;

  /// It may take the turns of `next`, until it has been joined.
  EdgeThread(const Station& station, std::size_t number, bool realtime, EdgeThread* next);
  ~EdgeThread();
  EdgeThread(const EdgeThread&) = delete;
  EdgeThread& operator=(const EdgeThread&) = delete;

  // Any thread may call these.
  void listen_on(Udp::socket socket);
  void answer(Stream stream, Destinations destinations, std::shared_ptr<HolderShare> share);
  [[nodiscard]] std::size_t tunnels() const { return tunnels_; }
  void begin_to_finish();
  void join();

 private:
  struct Client;

  struct Call : Dense {
    shard::ClientId id = 0;
    Client* client = nullptr;
    BatchTaker* desk = nullptr;
    std::uint32_t number = 0;
    bool is_stirred = false;
    bool shares_pings = true;
    bool awaits_takeover = false;
    bool has_pinged = false;  // And has no answer yet.
    Uncounted passed_on;
    std::size_t counted_held = 0;  // Of its line, in its client's `held`.
    std::size_t counted_unread = 0;
    std::optional<Duration> deadline;
    std::optional<std::size_t> sent_in_pause;  // Set while it is paused.
    std::shared_ptr<SharedCall> shared;
    std::optional<Line> line;
  };

  /// A tick needs nothing of it past the start of its tunnel.
  struct Client {
    Client(const TunnelOffer& offer, std::size_t most_in_request, std::size_t buffer_bytes)
        : id(offer.id),
          max_request_bytes(most_in_request),
          tunnel(offer, trust::Session::Side::node, most_in_request, buffer_bytes) {}

    [[nodiscard]] bool has_lapsed() const {
      return lapsed != nullptr && lapsed->load(std::memory_order_relaxed);
    }
    void fetch_for_tick() const;
    /// Null if there is none.
    [[nodiscard]] Call* call(std::uint32_t number) const;

    std::uint64_t id;
    Call* last_ticked = nullptr;                    // Most clients have one busy line at a time.
    const std::atomic<bool>* lapsed = nullptr;      // Its peer's.
    std::atomic<std::size_t>* unhandled = nullptr;  // Its share's.
    std::size_t held = 0;                           // Not yet acknowledged, on its courier and its lines.
    std::size_t unread = 0;                         // Its lines' parts of frames.
    std::size_t max_request_bytes;
    Duration heard_at{};
    std::optional<Udp::endpoint> address;
    bool has_moved = false;
    bool lost_connection = false;
    bool is_stirred = false;
    bool is_ending = false;
    Tunnel tunnel;
    boost::container::flat_map<std::uint32_t, std::unique_ptr<Call>> calls;
    std::size_t counted_held = 0;                                               // Of its courier.
    SharedCount unacknowledged = std::make_shared<std::atomic<std::size_t>>();  // `held`, roughly.
    std::shared_ptr<const trust::Peer> peer;
    std::shared_ptr<Connection> connection;
    std::string holder;
    Destinations destinations;
    std::shared_ptr<HolderShare> share;
    std::size_t largest_datagram = 0;
  };

  /// This thread's own call to a shard, for the pings of operators or for those of others.
  struct Pinger {
    shard::ClientId call = 0;
    BatchTaker* desk = nullptr;
    SharedPing ping;
  };

  void run(bool realtime);
  SharedTurns::Outcome turn();
  void wait_for_work(Duration most);
  [[nodiscard]] bool has_delivered_all(Duration now) const;

  void admit(Stream stream, Destinations destinations, std::shared_ptr<HolderShare> share);
  void on_connection_closed(Client& client, const std::string& reason, bool fault);
  /// Its id has yet to be compared.
  [[nodiscard]] Client* addressee_of(ByteView datagram) const;
  bool read_datagrams(Duration now);
  void on_datagram(std::span<std::uint8_t> datagram, const Udp::endpoint& from, Duration now);
  /// `open` gives the packet to the client's tunnel.
  template <class Open>
  void receive(Client& client, Open open);
  void follow(Client& client, const Udp::endpoint& address, Duration now);
  void on_client_word(Client& client, CallHead head, ByteView body);
  void on_tick(Client& client, std::uint32_t number, ByteView tick, Duration now);
  void on_client_frame(Call& call, ByteView frame);
  void open_call(Client& client, CallHead head, ShardId shard);
  void close_call(Call& call);
  /// Null if it has been closed.
  [[nodiscard]] Call* call_with(shard::ClientId id) const;
  shard::ClientId id_for(std::uint32_t slot);
  void on_ping(Call& call);
  Duration ask_pings(Duration now);
  void on_worker_words(const CallBatch& batch, Duration now);
  void on_worker_word(const CallBatch::Word& word, ByteView body, Duration now);
  void on_ping_answered(shard::ClientId pinger, ByteView body);
  /// `part` is what has been counted so far of something that now holds that many bytes for the client.
  void count_held(Client& client, std::size_t& part, std::size_t bytes);
  void send(Client& client, CallHead head, ByteView body);
  /// Without `arrive_by`, it waits for the next tick of a line.
  void send(Call& call, ByteView frame, std::optional<Duration> arrive_by);
  [[nodiscard]] Duration arrival_for(const Call& call, ByteView frame, Duration now) const;
  void note_time(ByteView reply);

  /// It is looked at before the turn ends.
  void stir(Client& client);
  void stir(Call& call);
  void pump_clients(Duration now);
  void pump(Client& client, Duration now);
  void pump_lines(Duration now);
  void pump(Call& call, Duration now);
  void address_datagram(const Client& client, std::size_t start);
  void disconnect(Client& client, const std::string& reason);
  void remove(Client& client);

  const Station& station_;
  std::uint64_t number_;
  EventLoop loop_;
  int socket_ = -1;
  /// The same, while the thread is idle. A socket that the loop watches costs its senders a lock for each
  /// datagram.
  asio::posix::stream_descriptor awaited_socket_{loop_.io()};
  std::size_t buffer_bytes_ = 0;
  bool awaits_datagram_ = false;
  unsigned unwaited_turns_ = 0;  // In a row.
  /// Spaced by a power of two, all their first bytes would compete for a few places in the cache.
  DatagramReader reader_{64, Tunnel::max_datagram_bytes + 21 * cache_line_bytes};
  DatagramWriter writer_;

  std::atomic<std::size_t> tunnels_ = 0;
  std::unordered_map<std::uint64_t, Client, std::hash<std::uint64_t>, std::equal_to<>,
                     DenseAllocator<std::pair<const std::uint64_t, Client>>>
      clients_;
  std::vector<Client*> stirred_;
  Timetable<Client> timetable_;
  Timetable<Call> calls_;  // A call's id holds its slot.
  std::uint64_t calls_opened_ = 0;
  std::vector<shard::ClientId> stirred_lines_;
  Mailbox mailbox_{loop_};
  std::map<std::pair<ShardId, bool>, Pinger> pingers_;
  SharedCount own_bytes_ = std::make_shared<std::atomic<std::size_t>>();  // Nobody reads it.
  OpenBatches for_workers_;
  TagClock clock_;
  Duration finish_by_ = forever;
  SharedTurns turns_;
  std::thread thread_;
};

}  // namespace tw::net
