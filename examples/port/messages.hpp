#pragma once

// What the port's federates say to each other. Lengths are in millimetres, speeds in millimetres a second.

#include <array>
#include <cstdint>
#include <optional>
#include <tagwarden/time.hpp>
#include <vector>

namespace port {

using namespace std::chrono_literals;

/// The period of the control loop.
inline constexpr tw::Duration tick = 10ms;

/// A time that is stale at every tag.
inline constexpr tw::Time long_ago = -1h;

struct Point {
  std::int32_t x, y, z;
};

struct Scan {
  tw::Time taken;
  std::uint32_t machine;
  std::uint32_t mirror_rpm;
  std::array<std::int16_t, 248> ranges;  // From left to right.
};

struct Echo {
  std::int32_t range;
  std::int16_t closing;
  std::int16_t bearing_mrad;
};

struct Echoes {
  tw::Time taken;
  std::array<Echo, 11> echoes;
};

struct Fix {
  tw::Time taken;
  Point position;
  std::int32_t offset;  // From the middle of the machine's own stretch of lane.
  std::int32_t speed;
  std::int32_t heading_mrad;
  std::array<std::int16_t, 8> inertial;
};

struct Track {
  tw::Time fixed_at;  // These three say how fresh each sensor's part is.
  tw::Time scanned_at;
  tw::Time echoed_at;
  std::uint32_t machine;
  Point position;
  std::int32_t offset;
  std::int32_t speed;
  std::int32_t heading_mrad;
  std::int32_t gap;  // To the machine ahead.
  std::int32_t closing;
  std::int32_t disagreement;  // Between lidar and radar.
};

struct Picture {
  tw::Time at;
  std::uint32_t zone;
  std::uint32_t heard;  // Tracks since the last picture.
  std::int32_t speed_limit;
  std::int32_t tightest_gap;
  std::uint32_t tightest_machine;
  std::uint32_t next_gap;  // Where the ring below is written next.
  std::array<std::int16_t, 112> recent_gaps;
};

struct Summary {
  std::uint32_t zone;
  std::uint32_t tracks;
  std::uint32_t crowded;  // Tracks with little room ahead.
  std::int32_t tightest_gap;
};

struct Plan {
  tw::Time at;
  std::uint32_t stages;  // That have worked on it.
  std::uint32_t crowded_permille;
  std::int32_t tightest_gap;
  std::int32_t speed_limit;
  std::array<std::uint16_t, 116> row_costs;  // Of sending a machine down each row of the stack.
};

enum class Reason : std::uint8_t { clear, blind, too_close, speeding };

struct Brake {
  tw::Time based_on;  // The oldest reading that the decision rests on.
  std::int32_t gap;
  std::int32_t closing;
  std::int32_t needed;  // The gap below which the machine must brake.
  std::uint16_t force_permille;
  Reason reason;
  bool engage;
#ifdef PORT_GROWN
  std::optional<std::int32_t> speed_limit;
#endif
};

struct Move {
  tw::Time at;
  tw::Duration handling;
  std::uint64_t container;
  std::uint32_t machine;
  std::uint32_t booking;  // The tally knows whose it is.
  std::uint32_t weight_kg;
  std::uint16_t feet;
  std::uint16_t plugs;  // Refrigerated containers need power.
  Point from;
  Point to;
};

struct SpooledMove {
  Move move;
  std::optional<tw::Time> first_tag;  // The spool sets it if the move has to go under a later one.
#ifdef PORT_GROWN
  std::optional<std::uint64_t> seal;
#endif
};

struct Charge {
  std::uint64_t container;
  std::uint32_t cents;
};

struct Charges {
  std::vector<Charge> lines;
};

struct GateEvent {
  std::uint64_t truck;
  std::uint32_t account;
  std::uint32_t cents;
};

/// All totals run from the federation's origin.
struct Statement {
  std::uint64_t number = 0;
  std::uint64_t moves = 0;
  std::uint64_t gate_events = 0;
  std::uint64_t unassigned_cents = 0;  // From gate events that name no known account.
  std::vector<std::uint64_t> balances;
};

struct Item {
  std::uint64_t container;
  std::int64_t billed_ns;
};

struct ItemisedStatement {
  Statement totals;
  std::vector<Item> items;  // The moves since the statement before.
};

static_assert(sizeof(Scan) == 512 && sizeof(Echoes) == 96 && sizeof(Fix) == 48 && sizeof(Move) == 64);
static_assert(sizeof(Track) == 64 && sizeof(Picture) == 256 && sizeof(Plan) == 256);
#ifndef PORT_GROWN  // The later version of two messages, for `--grow`.
static_assert(sizeof(Brake) == 24);
#endif

}  // namespace port
