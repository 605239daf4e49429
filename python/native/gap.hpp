#pragma once

#include "native/casters.hpp"
#include "tagwarden/message_gap.hpp"

namespace tw::python {

/// A tagwarden.Gap, or None. It needs the GIL.
inline pybind11::object gap_of(const MessageGap& gap) {
  if (!gap) return pybind11::none();
  return pybind11::module_::import("tagwarden.gap").attr("Gap")(gap.messages, gap.first, gap.last);
}

}  // namespace tw::python
