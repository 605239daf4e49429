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
  /// Both outlive it.
  DelayLine(const BadRadio& radio, std::mt19937_64& random) : radio_(radio), random_(random) {}

  /// Returns false if the packet passes at once.
  bool takes(ByteView packet, net::Route route, Duration now) {
    if (radio_.loss > 0 && route == net::Route::datagram && std::bernoulli_distribution{radio_.loss}(random_))
      return true;
    const Duration works_at = radio_.cut_until ? now + radio_.cut_until(boot_time()) - boot_time() : now;
    if (works_at > now && route == net::Route::datagram) return true;
    if (works_at <= now && packets_.empty() && !delays()) return false;
    const Duration jitter{std::uniform_int_distribution<Duration::rep>{0, radio_.jitter.count()}(random_)};
    const Head head{std::max(now, works_at) + radio_.delay + jitter,
                    static_cast<std::uint32_t>(packet.size()), route};
    if (packets_.empty()) due_ = head.due;
    std::memcpy(grow(packets_.tail(), sizeof head), &head, sizeof head);
    append(packets_.tail(), packet);
    return true;
  }

  /// Calls `pass(packet, route)` for each that is due by `now`. That must not give this line another.
  template <class Pass>
  void release(Duration now, Pass pass) {
    while (due_ <= now && !packets_.empty()) {
      const Head head = front();
      pass(std::span{packets_.begin() + sizeof head, head.bytes}, head.route);
      packets_.pop_front(sizeof head + head.bytes);
      due_ = packets_.empty() ? forever : front().due;
    }
  }

  [[nodiscard]] bool delays() const { return radio_.delay + radio_.jitter > Duration{}; }
  [[nodiscard]] Duration due() const { return due_; }
  /// Starts fetching the first of its bytes, and the room for more.
  void fetch_ahead(std::size_t first, std::size_t more) const { prefetch_ends(packets_, first, more); }

 private:
  struct Head {
    Duration due{};
    std::uint32_t bytes = 0;
    net::Route route = net::Route::datagram;
  };

  [[nodiscard]] Head front() const {
    Head head;
    std::memcpy(&head, packets_.begin(), sizeof head);
    return head;
  }

  Duration due_ = forever;  // It spares a look at the queue, which is seldom in the cache.
  net::FlatQueue<Bytes> packets_;
  const BadRadio& radio_;
  std::mt19937_64& random_;
};

}  // namespace tw::client
