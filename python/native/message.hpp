#pragma once

// Python may run a signal's handler after a call has returned, and throws the result away if that raises. So
// a message notes any read, and one that is freed unread during an exception says so. All of it needs the
// GIL.

#include <pybind11/pybind11.h>

#include <array>
#include <memory>

namespace tw::python {

/// How many messages of one batch were freed unread during an exception.
using LostCount = std::shared_ptr<std::size_t>;

/// Adds `MessageBase`, from which tagwarden.Message derives.
void bind_message(pybind11::module_& core);

/// `type` derives from `MessageBase`. The `fields` are its value, its tag and its port's name.
pybind11::object make_message(pybind11::handle type, const std::array<pybind11::handle, 3>& fields,
                              LostCount lost);

}  // namespace tw::python
