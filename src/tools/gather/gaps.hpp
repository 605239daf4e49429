#pragma once

// Times are stored as the gaps between them, which are short and tend to repeat.

#include "report/trail.hpp"
#include "tagwarden/codec.hpp"

namespace tw::gather {

void put_gaps(Bytes& out, const report::Spans& spans);
void put_gaps(Bytes& out, const report::Trail& trail);

/// These two throw DecodeError.
void take_gaps(ByteView& in, report::Spans& spans);
void take_gaps(ByteView& in, report::Trail& trail);

}  // namespace tw::gather
