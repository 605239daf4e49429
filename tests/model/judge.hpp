#pragma once

#include "model/trace.hpp"

namespace tw::sequential {

/// Reruns the federation on the reference with the trace's choices and demands the same turns, through
/// `last`. Then checks that each choice was allowed and each turn came neither early nor late. Throws Error
/// on the first fault.
void judge(const Federation& federation, const abi::Catalog& catalog, const Trace& trace, Tag last);

}  // namespace tw::sequential
