#include "link/messages.hpp"

#include "base/varint.hpp"

namespace tw::link {

namespace {

// These share a number with the count of loop reports, so they cost an ordinary parcel nothing.
constexpr std::uint64_t has_ranges = 1;
constexpr std::uint64_t repays = 2;
constexpr std::uint64_t rewound = 4;
constexpr std::uint64_t has_backup = 8;
constexpr std::uint64_t one_report = 16;
constexpr std::size_t least_report_bytes = 4;
// And these with a report's count of messages received.
constexpr std::uint64_t closed_for_good = 1;
constexpr std::uint64_t closed_until = 2;
constexpr std::uint64_t one_received = 4;

void append_tag(Bytes& out, Tag tag) {
  append_varint(out, static_cast<std::uint64_t>(tag.time.count()));
  append_varint(out, tag.microstep);
}

Tag take_tag(ByteView& in) {
  return {Time{static_cast<std::int64_t>(take_varint(in))}, static_cast<std::uint32_t>(take_varint(in))};
}

void append_report(Bytes& out, const order::LoopReport& report) {
  append_varint(out, report.loop);
  append_tag(out, report.earliest);
  append_varint(out, report.exchanges.size());
  for (const auto& [sent, received, closed, latest] : report.exchanges) {
    const std::uint64_t how = !closed ? 0 : *closed == Tag::never() ? closed_for_good : closed_until;
    append_varint(out, sent);
    append_varint(out, received * one_received + how);
    if (how == closed_until) append_tag(out, *closed);
    append_varint(out, sent - latest.count);
    append_tag(out, latest.least);
  }
}

void take_report(ByteView& in, order::LoopReport& report) {
  report.loop = static_cast<std::uint32_t>(take_varint(in));
  report.earliest = take_tag(in);
  for (std::uint64_t left = take_varint(in); left > 0; --left) {
    order::Exchange& exchange = report.exchanges.emplace_back(order::Exchange{take_varint(in)});
    const std::uint64_t rest = take_varint(in);
    exchange.received = rest / one_received;
    if ((rest & closed_for_good) != 0) exchange.closed = Tag::never();
    if ((rest & closed_until) != 0) exchange.closed = take_tag(in);
    exchange.latest.count = exchange.sent - take_varint(in);
    exchange.latest.least = take_tag(in);
  }
}

}  // namespace

void check_ranges(const history::Ranges& ranges, Index through) {
  Index end = 0;
  for (const history::Range range : ranges) {
    if (range.after < end || range.through <= range.after || range.through > through)
      throw DecodeError("a link's ranges of overtaken entries are out of order");
    end = range.through;
  }
  if (ranges.size() > most_ranges) throw DecodeError("a link has too many ranges of overtaken entries");
}

void pack(Bytes& out, const Parcel& parcel) {
  for (const std::uint64_t number : {parcel.session.receiver, parcel.session.attempt, parcel.sender,
                                     parcel.serial, parcel.through, parcel.term, parcel.frontiers.size()}) {
    append_varint(out, number);
  }
  std::uint32_t end = 0;
  for (const FrontierRun& run : parcel.frontiers) {
    append_varint(out, run.first - end);
    append_varint(out, run.count);
    append_tag(out, run.frontier);
    end = run.first + run.count;
  }
  append_varint(out, parcel.loop_reports.size() * one_report + (parcel.overtaken ? has_ranges : 0) +
                         (parcel.repays ? repays : 0) + (parcel.rewound ? rewound : 0) +
                         (parcel.backup != 0 ? has_backup : 0));
  if (parcel.backup != 0) encode(out, parcel.backup);
  if (parcel.overtaken) encode(out, *parcel.overtaken);
  for (const order::LoopReport& report : parcel.loop_reports) append_report(out, report);
}

Parcel unpack_parcel(ByteView& in) {
  const auto small = [&in] { return static_cast<std::uint32_t>(take_varint(in)); };
  Parcel parcel{{take_varint(in), take_varint(in)}, take_varint(in), take_varint(in), take_varint(in)};
  parcel.term = take_varint(in);
  std::uint32_t end = 0;
  for (std::uint64_t runs = take_varint(in); runs > 0; --runs) {
    const FrontierRun run{end + small(), small(), take_tag(in)};
    end = run.first + run.count;
    parcel.frontiers.push_back(run);
  }
  const std::uint64_t rest = take_varint(in);
  if ((rest & has_backup) != 0) decode(in, parcel.backup);
  if ((rest & has_ranges) != 0) decode(in, parcel.overtaken.emplace());
  parcel.repays = (rest & repays) != 0;
  parcel.rewound = (rest & rewound) != 0;
  parcel.loop_reports.reserve(std::min<std::uint64_t>(rest / one_report, in.size() / least_report_bytes));
  for (std::uint64_t reports = rest / one_report; reports > 0; --reports)
    take_report(in, parcel.loop_reports.emplace_back());
  return parcel;
}

}  // namespace tw::link
