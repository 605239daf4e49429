#include "link/messages.hpp"

#include "history/varint.hpp"

namespace tw::link {

using history::append_varint;
using history::take_varint;

void pack(Bytes& out, const Parcel& parcel) {
  for (const std::uint64_t number : {parcel.session.receiver, parcel.session.attempt, parcel.sender,
                                     parcel.serial, parcel.through, parcel.frontiers.size()}) {
    append_varint(out, number);
  }
  std::uint32_t end = 0;
  for (const FrontierRun& run : parcel.frontiers) {
    append_varint(out, run.first - end);
    append_varint(out, run.count);
    append_varint(out, static_cast<std::uint64_t>(run.frontier.time.count()));
    append_varint(out, run.frontier.microstep);
    end = run.first + run.count;
  }
  append_varint(out, parcel.loop_reports.size());
  for (const order::LoopReport& report : parcel.loop_reports) encode(out, report);
}

Parcel unpack_parcel(ByteView& in) {
  const auto small = [&in] { return static_cast<std::uint32_t>(take_varint(in)); };
  Parcel parcel{{take_varint(in), take_varint(in)}, take_varint(in), take_varint(in), take_varint(in)};
  std::uint32_t end = 0;
  for (std::uint64_t runs = take_varint(in); runs > 0; --runs) {
    const FrontierRun run{
        end + small(), small(), {Time{static_cast<std::int64_t>(take_varint(in))}, small()}};
    end = run.first + run.count;
    parcel.frontiers.push_back(run);
  }
  for (std::uint64_t reports = take_varint(in); reports > 0; --reports)
    decode(in, parcel.loop_reports.emplace_back());
  return parcel;
}

}  // namespace tw::link
