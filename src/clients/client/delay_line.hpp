#pragma once

#include <list>
#include <random>

#include "client/fetch_ahead.hpp"
#include "courier/packet.hpp"
#include "tagwarden/client_age.hpp"
#include "tagwarden/client_rehearsal.hpp"

namespace tw::client {

/// One direction of a BadRadio. Packets keep their order.
class DelayLine {
  struct Packet {
    Duration due{};
    net::Route route = net::Route::datagram;
    DenseBytes bytes;
  };
  using Packets = std::list<Packet, DenseAllocator<Packet>>;

 public:
  /// What the lines of one thread share.
  struct Air {
    std::mt19937_64 random;
    Packets spare;  // The first is the likeliest to be in the cache.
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
    if (air_.spare.empty()) air_.spare.emplace_back();
    Packet& held = air_.spare.front();
    held.due = std::max(now, works_at) + radio_.delay + jitter;
    held.route = route;
    held.bytes.clear();
    append(held.bytes, packet);
    if (packets_.empty()) due_ = held.due;
    packets_.splice(packets_.end(), air_.spare, air_.spare.begin());
    return true;
  }

  /// Calls `pass(packet, route)` for each that is due by `now`. That must not give this line another.
  template <class Pass>
  void release(Duration now, Pass pass) {
    while (due_ <= now && !packets_.empty()) {
      pass(std::span{packets_.front().bytes}, packets_.front().route);
      air_.spare.splice(air_.spare.begin(), packets_, packets_.begin());
      if (air_.spare.size() > most_spare) air_.spare.pop_back();
      due_ = packets_.empty() ? forever : packets_.front().due;
    }
  }

  [[nodiscard]] bool delays() const { return radio_.delay + radio_.jitter > Duration{}; }
  [[nodiscard]] Duration due() const { return due_; }
  /// As fetch_ahead.hpp says, for a packet that is due by `now`.
  void fetch_ahead(unsigned depth, Duration now) const {
    if (due_ > now) return;
    depth == 0 ? prefetch(&packets_.front())
               : prefetch_start(packets_.front().bytes, net::small_packet_bytes);
  }

 private:
  /// More than a thread of surging vehicles has in the air.
  static constexpr std::size_t most_spare = 512;

  Duration due_ = forever;  // It spares a look at the queue, which is seldom in the cache.
  Packets packets_;
  const BadRadio& radio_;
  Air& air_;
};

}  // namespace tw::client
