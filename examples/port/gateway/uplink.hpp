#pragma once

// From the machines' sensors to the federation.

#include <functional>
#include <memory>
#include <tagwarden/client.hpp>
#include <vector>

#include "orders.hpp"

namespace port::gateway {

class Uplink {
 public:
  Uplink(tw::Client& client, const Orders& orders);

  /// Sends what is due by `now`, and returns when more will be.
  tw::Time send_due(tw::Time now);

  [[nodiscard]] std::uint64_t sent() const { return sent_; }
  /// Readings for which there was no room, because their shard had saved nothing for a long time.
  /// Those after the federation has stopped are left out.
  [[nodiscard]] std::uint64_t dropped() const { return dropped_; }

 private:
  struct Lateness {
    tw::Time from;
    tw::Time until;
    tw::Duration delay;
  };

  struct Sensor {
    tw::RawPort port;
    tw::Duration period{};
    tw::Time next{};
    /// Encodes the reading for a time, or returns false if there is none.
    std::function<bool(tw::Time, tw::Bytes&)> read;
    /// A reading that cannot be sent now is of no use later, but a move is money.
    bool billed = false;
    std::vector<Lateness> lateness;
    std::uint64_t dropped = 0;  // Since its last reading that was sent.

    [[nodiscard]] tw::Time due(tw::Time now) const;
  };

  template <class Message, class Make>
  void add(const Orders& orders, const std::string& bank, tw::Duration period, std::int64_t Machine::*phase,
           Make make_reader);
  void find_first_ticks(tw::Time start);
  void plan_lateness(tw::Client& client, const LateFeed& feed, tw::Time start);
  /// Returns whether the sensor may go on to its next tick.
  bool send(Sensor& sensor);

  std::unique_ptr<tw::Publisher> publisher_;
  std::vector<Sensor> sensors_;
  tw::Bytes reading_;
  std::uint64_t sent_ = 0;
  std::uint64_t dropped_ = 0;
};

}  // namespace port::gateway
