#include "native/turn.hpp"

#include "native/calls.hpp"

namespace tw::python {
namespace {

/// Lets the SDK's templates read a payload, for a codec to decode.
struct Undecoded {
  Undecoded() = default;
  explicit Undecoded(ByteView given) : bytes(given) {}
  ByteView bytes;
};

void decode(ByteView& in, Undecoded& value) { value.bytes = std::exchange(in, {}); }

struct Place {
  std::shared_ptr<Seat> seat;
  std::uint16_t port = 0;

  [[nodiscard]] const Declaration& declared() const { return seat->declared; }
};

struct InputView : Place {
  [[nodiscard]] detail::Frame& frame() const {
    detail::Frame& turn = seat->ordinary_turn();
    const abi::PortInfo& input = declared().info.inputs[port];
    if (input.reply != turn.turn.second_phase) throw ReactionError(detail::wrong_phase(input));
    return turn;
  }

  [[nodiscard]] Reading<Undecoded> reading() const {
    const auto events = frame().turn.inputs;
    const auto found = std::ranges::find(events, port, &abi::InputEvent::port);
    return Reading<Undecoded>{found == events.end() ? nullptr : &*found};
  }
};

/// What is known of one slot of a wide input. It stays true after the turn.
struct SlotReading {
  SharedCodec codec;
  std::optional<abi::InputEvent> event;
  Bytes payload;

  SlotReading(SharedCodec given, Reading<Undecoded> seen) : codec(std::move(given)) {
    if (!seen.absent()) event = {.timed_out = seen.timed_out()};
    if (!seen.present()) return;
    payload = copy_of(seen.value().bytes);
    event->payload = payload;
  }
  SlotReading(SlotReading&&) = default;

  [[nodiscard]] Reading<Undecoded> reading() const { return Reading<Undecoded>{event ? &*event : nullptr}; }
};

struct WideInputView : InputView {
  [[nodiscard]] WideReading<Undecoded> readings() const { return {frame(), port}; }
  [[nodiscard]] std::uint32_t size() const { return seat->slots->input_widths[port]; }

  [[nodiscard]] SlotReading at(std::uint32_t slot) const {
    if (slot >= size()) throw py::index_error("the input has no such slot");
    return {declared().inputs[port], readings()[slot]};
  }

  [[nodiscard]] py::iterator all() const {
    const WideReading<Undecoded> each = readings();
    py::list list;
    for (std::uint32_t slot = 0; slot < size(); ++slot)
      list.append(SlotReading{declared().inputs[port], each[slot]});
    return py::iter(list);
  }
};

struct Outlet : Place {
  bool action = false;

  [[nodiscard]] detail::Frame& frame() const {
    detail::Frame& turn = seat->any_turn();
    const abi::ReactionInfo& allowed = seat->handler->info;
    if (((action ? allowed.actions : allowed.outputs) & abi::bit(port)) == 0)
      turn.refuse({.action = action, .port = port}, "is not in this reaction's writes=[...]");
    return turn;
  }

  [[nodiscard]] Typed typed(py::handle value) const {
    return {(action ? declared().actions : declared().outputs)[port].get(), value};
  }

  void set(py::handle value) const { Writer<Typed>{frame(), port, action}.set(typed(value)); }
};

struct ActionOutlet : Outlet {
  void after(Duration delay, py::handle value) const {
    std::ignore = seat->ordinary_turn();
    Scheduler<Typed>{frame(), port}.after(delay, typed(value));
  }
};

struct WideOutlet : Outlet {
  [[nodiscard]] std::size_t size() const { return seat->slots->written_in[port].size(); }
  void set_slot(std::uint32_t slot, py::handle value) const {
    WideWriter<Typed>{frame(), port}.set(slot, typed(value));
  }
};

template <class View, class CodecOf>
void bind_reading(py::module_& core, const char* name, CodecOf codec_of) {
  py::class_<View>(core, name)
      .def_property_readonly("present", [](const View& self) { return self.reading().present(); })
      .def_property_readonly("absent", [](const View& self) { return self.reading().absent(); })
      .def_property_readonly("timed_out", [](const View& self) { return self.reading().timed_out(); })
      .def_property_readonly("value", [codec_of](const View& self) {
        return codec_of(self)->decode(self.reading().value().bytes);
      });
}

py::object copy_of_state(const Seat& seat) {
  if (!seat.hidden_state) throw py::attribute_error("there is no state yet, or the class declares none");
  Bytes saved;
  seat.declared.state->save(saved, seat.hidden_state, seat.constants);
  return seat.declared.state->restore(saved, seat.constants);
}

}  // namespace

detail::Frame& Seat::any_turn() const {
  if (frame == nullptr) throw ReactionError("this is only for a federate's handlers");
  return *frame;
}

detail::Frame& Seat::ordinary_turn() const {
  detail::Frame& turn = any_turn();
  if (handler->info.tardy_inputs != 0)
    throw ReactionError("a tardy handler has only its message, the state to read, and actions to set");
  return turn;
}

void furnish(py::handle self, const std::shared_ptr<Seat>& seat) {
  const abi::TypeInfo& type = seat->declared.info;
  const auto each = [&](const std::vector<abi::PortInfo>& ports, auto view_of) {
    for (std::size_t port = 0; port < ports.size(); ++port) {
      const Place place{seat, static_cast<std::uint16_t>(port)};
      put(self, ports[port].name.c_str(), view_of(place, ports[port].wide));
    }
  };
  each(type.inputs, [](const Place& place, bool wide) {
    return wide ? py::cast(WideInputView{{place}}) : py::cast(InputView{place});
  });
  each(type.outputs, [](const Place& place, bool wide) {
    return wide ? py::cast(WideOutlet{{place}}) : py::cast(Outlet{place});
  });
  each(type.actions, [](const Place& place, bool /*wide*/) { return py::cast(ActionOutlet{{place, true}}); });
  put(self, "_seat", py::cast(seat));
}

void bind_turn(py::module_& core) {
  bind_reading<InputView>(core, "Reading", [](const InputView& in) { return in.declared().inputs[in.port]; });
  bind_reading<SlotReading>(core, "SlotReading", [](const SlotReading& in) { return in.codec; });
  py::class_<WideInputView>(core, "WideReading")
      .def("__len__", &WideInputView::size)
      .def("__getitem__", &WideInputView::at)
      .def("__iter__", &WideInputView::all)
      .def_property_readonly("present", [](const WideInputView& self) { return self.readings().present(); })
      .def_property_readonly("timed_out",
                             [](const WideInputView& self) { return self.readings().timed_out(); });
  py::class_<Outlet>(core, "Writer").def("set", &Outlet::set, py::arg("value") = py::none());
  py::class_<ActionOutlet, Outlet>(core, "Scheduler")
      .def("after", &ActionOutlet::after, py::arg("delay"), py::arg("value") = py::none());
  py::class_<WideOutlet>(core, "WideWriter")
      .def("__len__", &WideOutlet::size)
      .def("set", &WideOutlet::set_slot);

  const auto context = [](const Seat& seat) { return Context{seat.ordinary_turn()}; };
  py::class_<Seat, std::shared_ptr<Seat>>(core, "Seat")
      .def("tag", [](const Seat& seat) { return seat.ordinary_turn().turn.tag; })
      .def("slot", [](const Seat& seat) { return seat.any_turn().slot; })
      .def("maxwait", [=](const Seat& seat) { return context(seat).maxwait(); })
      .def("set_maxwait", [=](const Seat& seat, Duration maxwait) { context(seat).set_maxwait(maxwait); })
      .def("end_stream", [=](const Seat& seat) { context(seat).end_stream(); })
      .def("request_stop", [=](const Seat& seat) { context(seat).request_stop(); })
      .def("copy_of_state", copy_of_state);
}

}  // namespace tw::python
