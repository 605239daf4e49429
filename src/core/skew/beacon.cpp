#include "skew/beacon.hpp"

#include <algorithm>

#include "base/varint.hpp"

namespace tw::skew {
namespace {

using std::chrono::microseconds;

constexpr microseconds longest = std::chrono::years{25};

}  // namespace

void pack(Bytes& out, Duration time) {
  const microseconds rounded = std::clamp(std::chrono::round<microseconds>(time), -longest, longest);
  const auto size = static_cast<std::uint64_t>(std::abs(rounded.count()));
  append_varint(out, 2 * size + (time < Duration{} ? 1 : 0));
}

Duration unpack_time(ByteView& in) {
  const std::uint64_t number = take_varint(in);
  const microseconds size{number / 2};
  if (size > longest) throw DecodeError("a clock reading is out of range");
  return number % 2 == 1 ? -size : size;
}

void pack(Bytes& out, const Beacon& beacon) {
  const Timeline& timeline = beacon.timeline;
  append_varint(out, timeline.keeper.node);
  append_varint(out, std::uint64_t{timeline.keeper.worker} * 2 + (beacon.least_lead ? 1 : 0));
  for (const Duration time : {beacon.steady, beacon.setting, timeline.base - beacon.setting, timeline.bound,
                              timeline.age, beacon.correction, beacon.suspended}) {
    pack(out, time);
  }
  encode(out, beacon.boot);
  if (beacon.least_lead) pack(out, *beacon.least_lead);
}

Beacon unpack_beacon(ByteView& in) {
  Beacon beacon;
  Timeline& timeline = beacon.timeline;
  timeline.keeper.node = static_cast<NodeId>(take_varint(in));
  const std::uint64_t worker = take_varint(in);
  timeline.keeper.worker = static_cast<std::uint32_t>(worker / 2);
  for (Duration* time : {&beacon.steady, &beacon.setting, &timeline.base, &timeline.bound, &timeline.age,
                         &beacon.correction, &beacon.suspended}) {
    *time = unpack_time(in);
  }
  if (timeline.bound < Duration{} || timeline.age < Duration{}) throw DecodeError("a beacon is malformed");
  timeline.base += beacon.setting;
  decode(in, beacon.boot);
  if (worker % 2 == 1) beacon.least_lead = unpack_time(in);
  return beacon;
}

}  // namespace tw::skew
