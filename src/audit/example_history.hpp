#pragma once

// For tests: a small history, written out by hand so that a test can doctor any one record of it.
//
//   shard 0 on node 0: sensor, which ticks every 10 ms
//   shard 1 on node 1: fusion, which ticks likewise and waits 15 ms for the sensor, and its sink, drive

#include <array>
#include <stdexcept>
#include <variant>
#include <vector>

#include "base/overloaded.hpp"
#include "history/batch.hpp"
#include "model/plan.hpp"
#include "storage/log.hpp"

namespace tw::audit::example {

using namespace std::chrono_literals;
using namespace tw::history;

inline constexpr std::uint32_t sensor = 0;  // In shard 0.
inline constexpr std::uint32_t fusion = 0;  // In shard 1.
inline constexpr std::uint32_t drive = 1;
inline constexpr Channel fused = 0;  // In shard 1.
inline constexpr Channel scans = 1;

inline Plan plan() {
  const Schema byte{"byte", {{Schema::Kind::u8}}};
  const abi::ReactionInfo on_tick{.triggers = {.timers = 1}, .outputs = 1};
  const std::vector<abi::TypeInfo> types{
      {.name = "Sensor", .outputs = {{"scan", byte}}, .timers = {{"tick"}}, .reactions = {on_tick}},
      {.name = "Fusion",
       .inputs = {{"scan", byte}},
       .outputs = {{"track", byte}},
       .timers = {{"tick"}},
       .reactions = {on_tick}},
      {.name = "Drive", .kind = abi::Kind::sink, .inputs = {{"track", byte}}}};
  const std::vector<TimerSpec> tick{{0ms, 10ms}};
  const std::vector<OutputSpec> output{{}};
  return {
      .cluster = {.nodes = {{"n0"}, {"n1"}}},
      .shards =
          {{.id = 0,
            .copies = {{0, 0}},
            .types = types,
            .federates = {{.name = "sensor", .id = 0, .type = 0, .timers = tick, .outputs = output}},
            .outbound = {{.to = 1, .channels = {0}}}},
           {.id = 1,
            .copies = {{1, 0}},
            .types = types,
            .federates = {{.name = "fusion",
                           .id = 1,
                           .type = 1,
                           .maxwait = {15ms, 15ms, 15ms},
                           .timers = tick,
                           .inputs = {{.channel = scans}},
                           .outputs = output,
                           .rank = 1},
                          {.name = "drive", .id = 2, .type = 2, .inputs = {{.channel = fused}}, .rank = 2}},
            .inbound = {{.from = 0, .first_channel = scans, .imports = {{"sensor.scan", 0}}}}}},
      .placements = {{0, sensor}, {1, fusion}, {1, drive}},
      .budgets = {{"avoid", 20ms, {2}}}};
}

inline ByteView byte(std::size_t value) {
  static constexpr std::array<std::uint8_t, 10> values{0, 1, 2, 3, 4, 5, 6, 7, 8, 9};
  return ByteView{values}.subspan(value, 1);
}

struct Seal {};  // Ends an entry.
using Record = boost::mp11::mp_push_back<Note, ClockReading, Step, Emit, Arrive, Effect, Seal>;

struct Log {
  std::vector<Record> records;

  void add(std::initializer_list<Record> more) { records.insert(records.end(), more); }

  /// The `nth` record of a type, from zero.
  template <class T>
  std::vector<Record>::iterator place(int nth = 0) {
    for (auto record = records.begin(); record != records.end(); ++record) {
      if (std::holds_alternative<T>(*record) && nth-- == 0) return record;
    }
    throw std::out_of_range("the example has no such record");
  }

  template <class T>
  T& at(int nth = 0) {
    return std::get<T>(*place<T>(nth));
  }

  template <class T>
  void erase(int nth = 0, int count = 1) {
    records.erase(place<T>(nth), place<T>(nth) + count);
  }

  template <class T>
  void insert_after(int nth, std::initializer_list<Record> more) {
    records.insert(place<T>(nth) + 1, more);
  }

  [[nodiscard]] std::vector<storage::Entry> entries() const {
    std::vector<storage::Entry> all;
    Writer writer;
    Time now{};
    const Overloaded write{
        [&](const ClockReading& reading) { writer.clock(now = reading.now); },
        [&](const Step& step) { writer.step(step.federate, step.tag, step.second_phase, step.consumed); },
        [&](const Emit& emit) { writer.emit(emit.channel, emit.tag, emit.payload); },
        [&](const Arrive& arrive) { writer.arrive(arrive.channel, arrive.tag, arrive.payload); },
        [&](const Effect& it) { writer.effect(it.federate, it.input, it.tardy, it.tag, it.payload); },
        [&](const Seal&) {
          all.push_back(
              {.index = all.size() + 1, .term = 1, .payload = std::make_shared<Bytes>(writer.seal({now}))});
        },
        [&](const auto& note) { writer.note(note); }};
    for (const Record& record : records) std::visit(write, record);
    return all;
  }
};

/// Four ticks and a stop. The scan for 10 ms is timed out and then tardy; the one for 20 ms waits in a
/// snapshot.
inline std::array<Log, 2> honest_logs() {
  std::array<Log, 2> logs;
  auto& [sender, receiver] = logs;
  sender.add({ClockReading{0ms}, Resume{0, 1}, StopAt{{30ms}}});
  for (std::size_t tick = 0; tick < 4; ++tick) {
    const Tag tag{static_cast<int>(tick) * 10ms};
    sender.add({ClockReading{tag.time}, Step{sensor, tag}, Emit{0, tag, byte(tick)}, Seal{}});
  }

  const auto react = [&](Time time, std::uint32_t consumed, std::size_t track) {
    const Tag tag{time};
    logs[1].add({Step{fusion, tag, false, consumed}, Emit{fused, tag, byte(track)},
                 Step{drive, tag, false, 1}, Effect{drive, 0, false, tag, byte(track)}, Seal{}});
  };
  receiver.add(
      {ClockReading{1ms}, Resume{1, 1}, StopAt{{30ms}}, Arrive{scans, {0ms}, byte(0)}, LinkPosition{0, 1}});
  react(0ms, 1, 5);
  receiver.add({ClockReading{25ms}, Timeout{fusion, 0, {10ms}, {10ms}, {10ms, 1}}});
  react(10ms, 0, 6);
  receiver.add({ClockReading{26ms}, Arrive{scans, {10ms}, byte(1)}, Tardy{fusion, 0, {10ms}, {10ms}},
                Arrive{scans, {20ms}, byte(2)}, LinkPosition{0, 3}, Seal{}});
  receiver.add({ClockReading{27ms}, Checkpoint{.inbound = {3}, .stop = Tag{30ms}},
                Snapshot{.federate = fusion,
                         .floor = {10ms, 1},
                         .maxwait = 15ms,
                         .next_ticks = {20ms},
                         .inputs = {{.queue = {{{20ms}, copy_of(byte(2))}}}}},
                Snapshot{.federate = drive, .floor = {10ms, 1}, .maxwait = forever}});
  react(20ms, 1, 7);
  receiver.add({ClockReading{31ms}, Arrive{scans, {30ms}, byte(3)}, LinkPosition{0, 4}});
  react(30ms, 1, 8);
  return logs;
}

}  // namespace tw::audit::example
