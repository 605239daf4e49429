#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <thread>
#include <unordered_map>

#include "base/working_set.hpp"
#include "courier/datagram_batches.hpp"
#include "courier/timetable.hpp"
#include "net/connection.hpp"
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
  SharedCount unhandled = std::make_shared<std::atomic<std::size_t>>();
};

/// Serves some of a node's tunnels. In each turn it reads all their datagrams, hands each worker one batch,
/// and writes to those that have something due. A tunnel with nothing to do costs it nothing.
class EdgeThread final : public BatchTaker {
 public:
  static constexpr std::size_t max_calls_in_tunnel = 4096;

  /// It may take the turns of `next`, until it has been joined.
  EdgeThread(const Station& station, std::size_t number, bool realtime, EdgeThread* next);
  ~EdgeThread() override;
  EdgeThread(const EdgeThread&) = delete;
  EdgeThread& operator=(const EdgeThread&) = delete;

  // Any thread may call these.
  void listen_on(Udp::socket socket);
  void answer(Stream stream, Destinations destinations, std::shared_ptr<HolderShare> share);
  void take(CallBatch batch) override;
  [[nodiscard]] std::size_t tunnels() const { return tunnels_; }
  void begin_to_finish();
  void join();

 private:
  struct Call {
    shard::ClientId id = 0;
    BatchTaker* desk = nullptr;
    std::shared_ptr<SharedCall> shared;
    Uncounted passed_on;
    std::optional<std::size_t> sent_in_pause;  // Set while it is paused.
    std::optional<Duration> deadline;
    bool is_relaxed = false;
    bool shares_pings = true;
    bool awaits_takeover = false;
    bool has_pinged = false;  // And has no answer yet.
  };
  using Calls = boost::container::small_flat_map<std::uint32_t, Call, 3>;

  /// Most of what a packet needs is in here, to be fetched at once.
  struct Client {
    Client(const TunnelOffer& offer, std::size_t max_request_bytes, std::size_t buffer_bytes)
        : id(offer.id), tunnel(offer, trust::Session::Side::node, max_request_bytes, buffer_bytes) {}

    [[nodiscard]] bool has_lapsed() const {
      return peer != nullptr && peer->lapsed.load(std::memory_order_relaxed);
    }

    /// All but the tunnel, which is enough to hold a receipt.
    void fetch_head() const { prefetch<(sizeof(Client) - sizeof(Tunnel)) / cache_line_bytes>(this); }

    std::uint64_t id;
    WorkingSet elsewhere;
    std::shared_ptr<const trust::Peer> peer;
    SharedCount unhandled;
    SharedCount unacknowledged = std::make_shared<std::atomic<std::size_t>>();
    std::size_t counted_unacknowledged = 0;
    std::optional<Udp::endpoint> address;
    Bytes receipts;  // Those that wait for a packet that goes anyway, each after its call and its size.
    Duration receipts_due = forever;
    Duration heard_at{};
    Duration due = forever;
    bool has_moved = false;
    bool lost_connection = false;
    bool is_stirred = false;
    bool is_ending = false;
    Calls calls;
    Tunnel tunnel;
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
  void on_client_word(Client& client, CallHead head, ByteView body);
  void open_call(Client& client, std::uint32_t number, ShardId shard);
  void close_call(Client& client, std::uint32_t number);
  void pass_on(Call& call, ByteView frame);
  void on_ping(Call& call);
  Duration ask_pings(Duration now);
  void on_worker_words(const CallBatch& batch);
  void on_worker_word(const CallBatch::Word& word, ByteView body);
  void on_ping_answered(shard::ClientId pinger, ByteView body);
  void hold_receipt(Client& client, std::uint32_t call, ByteView receipt);
  static void release_receipts(Client& client);
  static void count_unacknowledged(Client& client);
  void send(Client& client, CallHead head, ByteView body, Duration arrive_by = as_soon_as_may_be);
  [[nodiscard]] Duration arrival_for(const Client& client, const Call& call, ByteView reply) const;
  void note_time(ByteView reply);

  /// It is looked at before the turn ends.
  void stir(Client& client);
  void pump(Client& client, Duration now);
  void disconnect(Client& client, const std::string& reason);
  void remove(Client& client);

  const Station& station_;
  std::uint64_t number_;
  EventLoop loop_;
  Udp::socket socket_{loop_.io()};
  std::size_t buffer_bytes_ = 0;
  bool awaits_datagram_ = false;
  DatagramReader reader_{64, Tunnel::max_datagram_bytes};
  DatagramWriter writer_;

  std::atomic<std::size_t> tunnels_ = 0;
  std::unordered_map<std::uint64_t, Client> clients_;
  std::vector<Client*> stirred_;
  std::vector<std::pair<const Client*, bool>>
      addressees_;  // Of a batch's words, and whether each is a receipt.
  Timetable<Client> timetable_;
  shard::ClientId last_call_;
  boost::unordered_flat_map<shard::ClientId, std::pair<Client*, std::uint32_t>>
      calls_;  // With their numbers.
  std::map<std::pair<ShardId, bool>, Pinger> pingers_;
  SharedCount own_bytes_ = std::make_shared<std::atomic<std::size_t>>();  // Nobody reads it.
  OpenBatches for_workers_;
  TagClock clock_;
  Duration finish_by_ = forever;
  SharedTurns turns_;
  std::thread thread_;
};

}  // namespace tw::net
