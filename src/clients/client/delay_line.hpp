#pragma once

#include <boost/container/small_vector.hpp>
#include <random>

#include "base/working_set.hpp"
#include "courier/flat_queue.hpp"
#include "courier/packet.hpp"
#include "tagwarden/client_age.hpp"
#include "tagwarden/client_rehearsal.hpp"

namespace tw::client {

/// One direction of a BadRadio. Packets keep their order.
class DelayLine {
 public:
  struct Packet {
    Duration due{};
    net::Route route = net::Route::datagram;
    Bytes bytes;
  };

  DelayLine(BadRadio radio, std::mt19937_64& random) : radio_(std::move(radio)), random_(random) {}

  /// Returns false if the packet passes at once.
  bool takes(ByteView packet, net::Route route, Duration now) {
    if (radio_.loss > 0 && route == net::Route::datagram && std::bernoulli_distribution{radio_.loss}(random_))
      return true;
    const Duration works_at = radio_.cut_until ? now + radio_.cut_until(boot_time()) - boot_time() : now;
    if (works_at > now && route == net::Route::datagram) return true;
    if (works_at <= now && packets_.empty() && !delays()) return false;
    const Duration jitter{std::uniform_int_distribution<Duration::rep>{0, radio_.jitter.count()}(random_)};
    packets_.tail().push_back({std::max(now, works_at) + radio_.delay + jitter, route, copy_of(packet)});
    note_items(packets_.tail());
    look_at_front();
    return true;
  }

  [[nodiscard]] bool delays() const { return radio_.delay + radio_.jitter > Duration{}; }
  [[nodiscard]] Duration due() const { return due_; }
  void fetch_if_due(Duration now) const {
    if (due_ > now) return;
    prefetch(packets_.begin());
    prefetch<4>(front_bytes_);
  }
  Packet pop() {
    Packet packet = std::move(packets_.front());
    packets_.pop_front();
    look_at_front();
    return packet;
  }

 private:
  void look_at_front() {
    due_ = packets_.empty() ? forever : packets_.front().due;
    front_bytes_ = packets_.empty() ? nullptr : packets_.front().bytes.data();
  }

  Duration due_ = forever;  // These two spare a look at the queue, which is seldom in the cache.
  const void* front_bytes_ = nullptr;
  BadRadio radio_;
  std::mt19937_64& random_;
  net::FlatQueue<boost::container::small_vector<Packet, 2>> packets_;
};

}  // namespace tw::client
