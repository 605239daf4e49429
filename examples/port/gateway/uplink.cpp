#include "uplink.hpp"

#include <algorithm>
#include <set>

#include "../sensors.hpp"

namespace port::gateway {
namespace {

/// Billing is in no hurry, so a machine that sets nothing down says so only once in this many ticks.
constexpr std::int64_t ticks_per_promise = 10;
/// A sensor that is far behind catches up in steps, so that the others are not kept waiting.
constexpr int most_ticks_at_once = 100;

/// The first of `first`, `first + period`... that is not before `time`.
tw::Time first_tick_from(tw::Time time, tw::Time first, tw::Duration period) {
  return first + (std::max(time, first) - first + period - 1ns) / period * period;
}

}  // namespace

template <class Message, class Make>
void Uplink::add(const Orders& orders, const std::string& bank, tw::Duration period,
                 std::int64_t Machine::*phase, Make make_reader) {
  const std::vector<tw::Port<Message>> ports = publisher_->ports<Message>(orders.own(bank));
  for (std::size_t position = 0; position < ports.size(); ++position) {
    const Machine& machine = orders.machines[position];
    const auto read = [reader = make_reader(machine)](tw::Time time, tw::Bytes& out) {
      const std::optional<Message> message = reader(time);
      if (message) tw::encode(out, *message);
      return message.has_value();
    };
    sensors_.push_back(
        {ports[position], period, tw::Time{machine.*phase}, read, std::is_same_v<Message, Move>});
  }
}

Uplink::Uplink(tw::Client& client, const Orders& orders)
    : publisher_(client.publisher({.session = orders.session})) {
  const auto view_of = [&](const Machine& machine) {
    return View{Shuttle::of(orders.seed, machine.number), Shuttle::of(orders.seed, machine.ahead)};
  };
  const auto pose_of = [&](const Machine& machine) {
    return Pose::of_machine({orders.seed, machine.zone}, machine.number);
  };
  add<Scan>(orders, "lidar", 40ms, &Machine::lidar_phase_ns, [&](const Machine& machine) {
    return
        [view = view_of(machine), machine](tw::Time at) { return Lidar::measure(view, at, machine.number); };
  });
  add<Echoes>(orders, "radar", 20ms, &Machine::radar_phase_ns, [&](const Machine& machine) {
    return [view = view_of(machine)](tw::Time at) { return Radar::measure(view, at); };
  });
  add<Fix>(orders, "pose", tick, &Machine::phase_ns, [&](const Machine& machine) {
    return [pose = pose_of(machine)](tw::Time at) { return Pose::locate(pose, at); };
  });
  add<Move>(orders, "move", tick, &Machine::phase_ns, [&](const Machine& machine) {
    return [pose = pose_of(machine), machine](tw::Time at) {
      return Pose::move_at(pose.shuttle.key, machine.number, Pose::locate(pose, at));
    };
  });
  const tw::Time start = std::max(client.now(), tw::Time{});
  find_first_ticks(start);
  for (const LateFeed& feed : orders.late) plan_lateness(client, feed, start);
}

/// Readings start with the present. Moves go on from the last that the federation has, however long ago.
void Uplink::find_first_ticks(tw::Time start) {
  std::vector<tw::RawPort> ports;
  std::ranges::transform(sensors_, std::back_inserter(ports), &Sensor::port);
  const std::vector<tw::Tag> progress = publisher_->progress(ports);
  for (std::size_t position = 0; position < sensors_.size(); ++position) {
    Sensor& sensor = sensors_[position];
    const tw::Time from = std::max(progress[position].time, sensor.billed ? tw::Time{} : start);
    sensor.next = first_tick_from(from, sensor.next, sensor.period);
    publisher_->advance(sensor.port, tw::Tag{sensor.next});
  }
}

void Uplink::plan_lateness(tw::Client& client, const LateFeed& feed, tw::Time start) {
  // The pattern may name other gateways' ports, whose shards would turn this gateway's own publisher away.
  std::set<std::string> late;
  for (const tw::RawPort& port : client.publisher()->raw_ports(feed.ports)) late.insert(port.name);
  for (Sensor& sensor : sensors_) {
    if (!late.contains(sensor.port.name)) continue;
    sensor.lateness.push_back({start + tw::Duration{feed.from_ns}, start + tw::Duration{feed.until_ns},
                               tw::Duration{feed.delay_ns}});
  }
}

tw::Time Uplink::Sensor::due(tw::Time now) const {
  tw::Time time = next;
  for (const Lateness& late : lateness) {
    if (late.from <= now && now < late.until) time += late.delay;
  }
  return time;
}

bool Uplink::send(Sensor& sensor) {
  reading_.clear();
  tw::Outgoing message{.progress = tw::Tag{sensor.next + sensor.period}};
  if (sensor.read(sensor.next, reading_)) {
    message.payload = reading_;
    message.tag = tw::Tag{sensor.next};
  } else if (sensor.next / tick % ticks_per_promise != 0) {
    return true;
  }
  // Waiting for one shard's window would hold up the readings for all the others.
  const bool taken = publisher_->try_send(sensor.port, message).has_value();
  if (sensor.billed) return taken;
  ++(taken ? sent_ : sensor.dropped);
  if (taken) dropped_ += std::exchange(sensor.dropped, 0);
  return true;
}

tw::Time Uplink::send_due(tw::Time now) {
  tw::Time wake = now + tick;
  publisher_->together([&] {
    for (Sensor& sensor : sensors_) {
      for (int ticks = 0; ticks < most_ticks_at_once && sensor.due(now) <= now && send(sensor); ++ticks)
        sensor.next += sensor.period;
      if (const tw::Time due = sensor.due(now); due > now) wake = std::min(wake, due);
    }
  });
  return wake;
}

}  // namespace port::gateway
