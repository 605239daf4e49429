#pragma once

#include <random>

#include "client/fetch_ahead.hpp"
#include "courier/flat_queue.hpp"
#include "courier/packet.hpp"
#include "tagwarden/client_age.hpp"
#include "tagwarden/client_rehearsal.hpp"

namespace tw::client {

/// One direction of a BadRadio. Packets keep their order.
class DelayLine {
 public:
  /// What the lines of one thread share.
  struct Air {
    std::mt19937_64 random;
    std::vector<DenseBytes> spare;  // The last is the likeliest to be in the cache.
  };

  /// Both outlive it.
  DelayLine(const BadRadio& radio, Air& air) : radio_(radio), air_(air) {}

  /// Returns false if the packet passes at once.
  bool takes(ByteView packet, net::Route route, Duration now) {
    if (radio_.loss > 0 && route == net::Route::datagram &&
        std::bernoulli_distribution{radio_.loss}(air_.random))
      return true;
    const Duration works_at = radio_.cut_until ? now + radio_.cut_until(boot_time()) - boot_time() : now;
    if (works_at > now && route == net::Route::datagram) return true;
    if (works_at <= now && packets_.empty() && !delays()) return false;
    const Duration jitter{
        std::uniform_int_distribution<Duration::rep>{0, radio_.jitter.count()}(air_.random)};
    Packet& held =
        packets_.tail().emplace_back(Packet{std::max(now, works_at) + radio_.delay + jitter, route});
    if (!air_.spare.empty()) {
      held.bytes = std::move(air_.spare.back());
      air_.spare.pop_back();
    }
    append(held.bytes, packet);
    if (packets_.size() == 1) due_ = held.due;
    return true;
  }

  /// Calls `pass(packet, route)` for each that is due by `now`. That must not give this line another.
  template <class Pass>
  void release(Duration now, Pass pass) {
    while (due_ <= now && !packets_.empty()) {
      Packet& first = packets_.front();
      pass(std::span{first.bytes}, first.route);
      first.bytes.clear();
      if (air_.spare.size() < most_spare) air_.spare.push_back(std::move(first.bytes));
      packets_.pop_front();
      due_ = packets_.empty() ? forever : packets_.front().due;
    }
  }

  [[nodiscard]] bool delays() const { return radio_.delay + radio_.jitter > Duration{}; }
  [[nodiscard]] Duration due() const { return due_; }
  void fetch_queue() const { prefetch<2>(packets_.begin()); }
  void fetch_if_due(Duration now) const {
    if (due_ <= now) prefetch_start(packets_.front().bytes, net::small_packet_bytes);
  }

 private:
  static constexpr std::size_t most_spare = 256;

  struct Packet {
    Duration due{};
    net::Route route = net::Route::datagram;
    DenseBytes bytes;
  };

  Duration due_ = forever;  // It spares a look at the queue, which is seldom in the cache.
  net::FlatQueue<std::vector<Packet, DenseAllocator<Packet>>> packets_;
  const BadRadio& radio_;
  Air& air_;
};

}  // namespace tw::client
