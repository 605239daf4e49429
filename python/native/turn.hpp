#pragma once

// What a Python handler sees of its turn. The rules about writing are the SDK's own.

#include "native/declaration.hpp"

namespace tw::python {

/// One federate's link between the runtime's calls and the objects that Python holds.
struct Seat {
  const Declaration& declared;
  std::unique_ptr<detail::Slots> slots;
  detail::Frame* frame = nullptr;  // These two are set while a handler runs.
  const Declaration::Handler* handler = nullptr;
  py::object hidden_state;  // While a tardy handler runs.
  Constants constants;      // Those in its params, and its module's.

  /// Throws ReactionError outside a handler.
  [[nodiscard]] detail::Frame& any_turn() const;
  /// The same, and in a tardy handler.
  [[nodiscard]] detail::Frame& ordinary_turn() const;
};

/// Gives the object its ports, and its `_seat`.
void furnish(py::handle self, const std::shared_ptr<Seat>& seat);

}  // namespace tw::python
