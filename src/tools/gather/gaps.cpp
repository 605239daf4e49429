#include "gather/gaps.hpp"

#include <utility>

#include "base/varint.hpp"

namespace tw::gather {
namespace {

/// Unsigned, since the gap between two times may not fit in one.
class GapCursor {
 public:
  void put(Bytes& out, Time::rep time) {
    const auto next = static_cast<std::uint64_t>(time);
    append_varint(out, next - std::exchange(last_, next));
  }
  Time::rep take(ByteView& in) { return static_cast<Time::rep>(last_ += take_varint(in)); }

 private:
  std::uint64_t last_ = 0;
};

}  // namespace

void put_gaps(Bytes& out, const report::Spans& spans) {
  append_varint(out, spans.iterative_size());
  for (GapCursor cursor; const auto& span : spans) {
    cursor.put(out, span.lower());
    cursor.put(out, span.upper());
  }
}

void take_gaps(ByteView& in, report::Spans& spans) {
  GapCursor cursor;
  for (std::uint64_t left = take_varint(in); left > 0; --left) {
    const Time::rep from = cursor.take(in);
    spans.add({from, cursor.take(in)});
  }
}

void put_gaps(Bytes& out, const report::Trail& trail) {
  append_varint(out, trail.runs.size());
  for (GapCursor cursor; const report::Trail::Run& run : trail.runs) {
    cursor.put(out, run.first.count());
    append_varint(out, static_cast<std::uint64_t>(run.step.count()));
    append_varint(out, static_cast<std::uint64_t>(run.more));
  }
}

void take_gaps(ByteView& in, report::Trail& trail) {
  const auto take_number = [&in] { return static_cast<std::int64_t>(take_varint(in)); };
  GapCursor cursor;
  for (std::uint64_t left = take_varint(in); left > 0; --left)
    trail.runs.push_back({Time{cursor.take(in)}, Duration{take_number()}, take_number()});
}

}  // namespace tw::gather
