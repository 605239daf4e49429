#pragma once

// A vehicle that drives from one pool of seats to the next.

#include "tagwarden/client.hpp"

namespace tw {

struct RoamerOptions {
  std::string holder;
  /// An output of the seats, such as "guard.brake". A seat counts from its first fresh command, so it should
  /// give none until its zone has the holder in its picture.
  std::string commands;
  CommandSchedule schedule;  // What each seat that counts owes.
  /// Stops the vehicle. It runs on a watchdog's threads, and two calls may overlap.
  std::function<void()> fail_safe;
  /// These three are as in WatchedDevice. The vehicle needs one of them.
  std::optional<StopWrite> write;
  std::vector<std::string> command;
  bool has_own_watchdog = false;
  /// The most readings that wait to be saved, for each seat. Later ones are dropped and counted.
  std::size_t window_bytes = std::size_t{64} << 10U;
  /// Hears in `poll` why a seat was refused or lost. The roamer asks for it again by itself.
  std::function<void(const std::string&)> on_trouble;
  /// Hears in `poll` of each command from a seat that counts, fresh or not.
  std::function<void(const std::string& pool, const Received&, bool fresh)> on_command;
  std::filesystem::path timed_for;  // As in SubscriptionOptions.
  /// Likewise. A program that calls `poll` after each of these need otherwise call it only once a period.
  std::function<void()> on_arrival;
};

/// One ingress port of whichever seats a roamer holds.
template <class T>
struct RoamingPort {
  std::size_t place = 0;
};

/// Holds a seat in each pool that it is told to. It sends every reading to all of them, and has the vehicle
/// obey the strictest of their latest commands. The fail-safe fires when any seat that counts lapses, or none
/// is left. No call waits for the federation. Use it from one thread at a time.
class RawRoamer {
 public:
  static constexpr std::size_t most_pools = 4;

  /// `obey` gets the latest command of each seat that counts, whenever one has come and all are fresh.
  RawRoamer(Client client, RoamerOptions options, Schema command, Facts facts,
            std::function<void(std::span<const ByteView>)> obey);
  /// Fires the fail-safe. It does not sign off, so after a restart the holder gets the same seats.
  ~RawRoamer();
  RawRoamer(const RawRoamer&) = delete;
  RawRoamer& operator=(const RawRoamer&) = delete;

  /// Name each bank of the seats' ports before the first `stay_in`. The client must tag them.
  template <class T>
  RoamingPort<T> port(const std::string& bank) {
    return {raw_port(bank, schema_of<T>(), facts_of<T>())};
  }
  std::size_t raw_port(const std::string& bank, Schema schema, Facts facts);

  /// Takes a seat in each of these pools, and signs off from any other for that reason.
  void stay_in(std::span<const std::string> pools, Sign why = Sign::left);
  /// The pool commands the vehicle, which may therefore enter its zone.
  [[nodiscard]] bool counts(std::string_view pool) const;
  /// After `stay_in` with no pool: it has no seat, even from before a restart, and its last sign-off is
  /// saved.
  [[nodiscard]] bool is_signed_off() const;

  /// Also promises that the port has nothing more before `next`.
  template <class T>
  void publish(RoamingPort<T> port, const std::type_identity_t<T>& value, Tag tag, Tag next) {
    Bytes encoded;  // The heap has warmer memory to give than a buffer of the roamer's own would be.
    encoded.reserve(std::min(sizeof value, quick_bytes));
    encode(encoded, value);
    send(port.place, encoded, tag, next);
  }
  void send(std::size_t port, ByteView payload, Tag tag, Tag next);
  /// Only the promise, as for a sensor that has yet to make its first reading.
  template <class T>
  void advance(RoamingPort<T> port, Tag next) {
    raw_advance(port.place, next);
  }
  void raw_advance(std::size_t port, Tag next);
  /// As Publisher::together. `sends` may only publish and advance.
  void together(const std::function<void()>& sends);
  /// Readings for which a seat's window had no room, that went stale, or whose seat was lost just then.
  [[nodiscard]] std::uint64_t dropped() const;

  /// Handles the commands and seats that have come. Call it about every millisecond.
  void poll();
  /// For a ClientTask::FetchAhead. At depth 0 the roamer's own bytes are read.
  [[nodiscard]] bool fetch_ahead(unsigned depth) const;
  /// As Watchdog::stop_all, so any thread or a signal handler may call it.
  bool stop(Duration patience);

 protected:
  template <class T>
  static Facts facts_of() {
    Facts facts;
    detail::add_facts<T>(facts, "message");
    return facts;
  }

 private:
  class Journey;

  static constexpr std::size_t quick_bytes = 1024;  // Each thread keeps heap blocks up to this size at hand.

  std::unique_ptr<Journey> journey_;
};

template <class Command>
class Roamer : public RawRoamer {
 public:
  /// `stricter` returns one of two commands.
  Roamer(Client client, RoamerOptions options,
         std::function<Command(const Command&, const Command&)> stricter,
         std::function<void(const Command&)> obey)
      : RawRoamer(std::move(client), std::move(options), schema_of<Command>(), facts_of<Command>(),
                  [this](std::span<const ByteView> latest) { obey_strictest(latest); }),
        stricter_(std::move(stricter)),
        obey_(std::move(obey)) {}

 private:
  void obey_strictest(std::span<const ByteView> latest) const {
    auto command = from_message<Command>(latest.front());
    for (const ByteView other : latest.subspan(1)) command = stricter_(command, from_message<Command>(other));
    obey_(command);
  }

  std::function<Command(const Command&, const Command&)> stricter_;
  std::function<void(const Command&)> obey_;
};

}  // namespace tw
