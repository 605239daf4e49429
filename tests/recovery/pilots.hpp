#pragma once

// Pilots that command drives, and the true time at which each command arrives.

#include "base/text.hpp"
#include "protocol/client_frames.hpp"
#include "recovery/relay.hpp"

namespace tw::recovery::ages {

/// By true time.
struct Journey {
  std::function<Time()> now;
  struct Arrival {
    Tag tag;
    Time at{};
    bool stale = false;
  };
  std::map<std::string, std::vector<Arrival>> arrivals;
};
inline Journey journey;

struct Pilot : Federate {
  struct State {};
  Timer tick{this, "tick", {.period = 20ms}};
  Output<std::int64_t> command{this, "command"};

  void declare(Reactions<State>& react) const {
    react.on(tick).writes(command).run([](State& /*state*/, Writer<std::int64_t> out) { out.set(1); });
  }
};

struct Drive : Sink {
  Input<std::int64_t> command{this, "command"};

  void declare(Deliveries& deliver) const {
    deliver.on(command, [](const Delivery<std::int64_t>& got) {
      journey.arrivals[std::string{got.sink}].push_back({got.tag, journey.now(), got.stale});
    });
  }
};

/// Some commands up to that tag have come, and all of them stale.
inline void expect_stale_through(const std::string& drive, Time last) {
  int old = 0;
  for (const Journey::Arrival& arrival : journey.arrivals[drive]) {
    if (arrival.tag.time > last) continue;
    ++old;
    ASSERT_TRUE(arrival.stale) << drive << " " << to_text(arrival.tag);
  }
  EXPECT_GT(old, 0) << drive;
}

/// Each of a pilot's commands between those tags has come to `drive`, with that verdict.
inline void expect_due(Time from, Time until, bool stale) {
  std::set<Tag> seen;
  for (const Journey::Arrival& arrival : journey.arrivals["drive"]) {
    if (arrival.tag.time < from || arrival.tag.time >= until) continue;
    ASSERT_EQ(arrival.stale, stale) << to_text(arrival.tag);
    seen.insert(arrival.tag);
  }
  EXPECT_EQ(std::ssize(seen), (until - from) / 20ms);
}

inline void publish(Relay& relay, std::string_view port, std::optional<Tag> tag) {
  const Placement place = relay.find(port);
  const shard::ClientId client =
      relay.connect(place.shard, relay.leader_of(place.shard).value(), [](const auto& /*reply*/) {});
  relay.request(client, protocol::OpenSession{.name = to_text(relay.now()) + std::string{port}, .holder = 1});
  relay.run_for(20ms);
  relay.request(client, protocol::publish_of(1, {{place.federate, to_bytes(std::int64_t{1}), tag}}));
  relay.run_for(20ms);
}

}  // namespace tw::recovery::ages
