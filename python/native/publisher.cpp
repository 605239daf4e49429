#include "base/growth.hpp"
#include "client/relay.hpp"
#include "native/client.hpp"

namespace tw::python {
namespace {

struct PythonPort {
  RawPort raw;
  mutable SharedCodec codec;
  bool may_grow = false;
};

std::vector<RawPort> raw_of(const std::vector<PythonPort>& ports) {
  std::vector<RawPort> raw;
  std::ranges::transform(ports, std::back_inserter(raw), &PythonPort::raw);
  return raw;
}

class PythonPublisher {
  using Refusals = std::vector<std::pair<std::string, std::uint64_t>>;

 public:
  PythonPublisher(const PythonClient& client, std::string session, bool replays, std::size_t window_bytes,
                  bool skips_refused)
      : publisher_("publisher",
                   client.client.get()->publisher({.session = std::move(session),
                                                   .replays = replays,
                                                   .window_bytes = window_bytes,
                                                   .on_refused = skips_refused ? collector() : nullptr})) {}

  PythonPublisher(const PythonPublisher&) = delete;
  PythonPublisher& operator=(const PythonPublisher&) = delete;

  ~PythonPublisher() {
    if (!home_.is_this_one() || !publisher_.is_open() || publisher_.get()->saved() >= last_number_) return;
    const py::error_scope keep_pending_error;
    if (PyErr_WarnEx(PyExc_RuntimeWarning,
                     "a publisher was dropped with messages that may not be saved: use `with`, or flush()",
                     1) != 0)
      PyErr_WriteUnraisable(nullptr);
  }

  /// Makes a call that may wait.
  template <class Call>
  auto waiting(Call call) const {
    return interruptibly([publisher = publisher_.get(), call = std::move(call)] { return call(*publisher); });
  }

  [[nodiscard]] std::vector<PythonPort> ports(const std::string& pattern, SharedCodec declared,
                                              const SubjectsAndSenses& facts) const {
    Codecs codecs{std::move(declared), facts};
    std::vector<PythonPort> ports;
    for (const RawPort& port : waiting([pattern, expected = codecs.expected()](Publisher& publisher) {
           return expected ? publisher.raw_ports(pattern, expected->schema, expected->facts)
                           : publisher.raw_ports(pattern);
         })) {
      ports.push_back({port, codecs.of(*port.schema), !codecs.is_declared() && can_grow(*port.schema)});
    }
    return ports;
  }

  /// Nothing comes back if the window is full and it is not to `wait`.
  std::optional<std::uint64_t> publish(const PythonPort& port, py::handle value, std::optional<Tag> tag,
                                       std::optional<Tag> progress, bool wait) {
    // Encoding may run Python code, and so let another thread in here.
    Bytes payload = std::move(spare_);
    payload.clear();
    encode_for(port, payload, value);
    const auto number = publisher_.get()->try_send(port.raw, {payload, tag, progress});
    if (number || !wait) {
      spare_ = std::move(payload);
      last_number_ = number.value_or(last_number_);
      return number;
    }
    return last_number_ =
               waiting([raw = port.raw, payload = std::move(payload), tag, progress](Publisher& publisher) {
                 return publisher.send(raw, {payload, tag, progress});
               });
  }

  std::uint64_t publish_many(const PythonPort& port, const py::tuple& values,
                             const std::optional<std::vector<Tag>>& tags) {
    if (tags && tags->size() != values.size()) throw py::value_error("there must be one tag for each value");
    std::vector<Bytes> payloads(values.size());
    for (std::size_t i = 0; i < values.size(); ++i) encode_for(port, payloads[i], values[i]);
    return last_number_ = waiting([raw = port.raw, payloads = std::move(payloads),
                                   tags](Publisher& publisher) {
             std::vector<Outgoing> messages;
             messages.reserve(payloads.size());
             for (const Bytes& payload : payloads)
               messages.push_back({payload, tags ? std::optional{(*tags)[messages.size()]} : std::nullopt});
             return publisher.send_all(raw, messages);
           });
  }

  std::uint64_t sign_off(const PythonPort& port, std::uint8_t why) {
    return last_number_ = waiting(
               [raw = port.raw, why](Publisher& publisher) { return publisher.sign_off(raw, Sign{why}); });
  }

  void together(const std::function<void()>& sends) const {
    std::shared_ptr { publisher_.get() } -> together(sends);
  }
  [[nodiscard]] std::uint64_t saved() const { return publisher_.get()->saved(); }
  [[nodiscard]] std::uint64_t dropped() const { return publisher_.get()->dropped(); }
  [[nodiscard]] bool replay_confirmed() const { return publisher_.get()->replay_confirmed(); }
  Refusals take_refusals() {
    home_.require("client");
    return refusals_->open([](Refusals& all) { return std::exchange(all, {}); });
  }
  [[nodiscard]] bool usable() const { return home_.is_this_one() && publisher_.is_open(); }
  void close() { publisher_.close(); }

 private:
  void encode_for(const PythonPort& port, Bytes& out, py::handle value) const {
    try {
      return SharedCodec { port.codec } -> encode(out, value);
    } catch (const py::value_error&) {
      if (!port.may_grow ||
          !take_later_version(port.codec,
                              *dynamic_cast<client::Relay&>(*publisher_.get()).enumerators_of(port.raw)))
        throw;
    }
    out.clear();
    encode_for(port, out, value);
  }

  [[nodiscard]] std::function<void(const MessageRefused&)> collector() const {
    return [refusals = refusals_](const MessageRefused& refused) {
      refusals->open([&](Refusals& all) { all.emplace_back(refused.what(), refused.number); });
    };
  }

  std::shared_ptr<Mailbox<Refusals>> refusals_ = std::make_shared<Mailbox<Refusals>>();
  Closable<Publisher> publisher_;
  tw::detail::HomeProcess home_;
  Bytes spare_;
  std::uint64_t last_number_ = 0;
};

}  // namespace

void bind_publisher(py::module_& core) {
  using Self = const PythonPublisher&;
  py::class_<PythonPort>(core, "Port")
      .def_property_readonly("name", [](const PythonPort& port) { return port.raw.name; })
      .def_property_readonly("client_tags", [](const PythonPort& port) { return port.raw.client_tags; });
  py::class_<PythonPublisher>(core, "Publisher")
      .def(py::init<const PythonClient&, std::string, bool, std::size_t, bool>())
      .def("ports", &PythonPublisher::ports)
      .def("publish", &PythonPublisher::publish)
      .def("publish_many", &PythonPublisher::publish_many)
      .def("together", [](Self self, const py::function& sends) { self.together([&] { sends(); }); })
      .def("saved", &PythonPublisher::saved)
      .def("dropped", &PythonPublisher::dropped)
      .def("replay_confirmed", &PythonPublisher::replay_confirmed)
      .def("take_refusals", &PythonPublisher::take_refusals)
      .def("usable", &PythonPublisher::usable)
      .def("close", &PythonPublisher::close)
      .def("advance",
           [](Self self, const PythonPort& port, Tag tag) {
             return self.waiting([raw = port.raw, tag](Publisher& it) { return it.advance(raw, tag); });
           })
      .def("sign_off", &PythonPublisher::sign_off)
      .def("sign_on",
           [](Self self, const std::vector<PythonPort>& ports) {
             return self.waiting([raw = raw_of(ports)](Publisher& it) { return it.sign_on(raw); });
           })
      .def("take_seat",
           [](Self self, const std::string& pool, const std::string& holder) {
             const tw::Seat seat = self.waiting([=](Publisher& it) { return it.take_seat(pool, holder); });
             return SeatFields{seat.pool, seat.holder, seat.since, seat.first_tag, seat.members};
           })
      .def("wait_saved",
           [](Self self, std::uint64_t number) {
             self.waiting([number](Publisher& it) { it.wait_saved(number); });
           })
      .def("flush", [](Self self) { self.waiting([](Publisher& it) { it.flush(); }); })
      .def("close_session", [](Self self) { self.waiting([](Publisher& it) { it.close_session(); }); })
      .def("saved_earlier",
           [](Self self, const PythonPort& port) {
             return self.waiting([raw = port.raw](Publisher& it) { return it.saved_earlier(raw); });
           })
      .def("progress", [](Self self, const std::vector<PythonPort>& ports) {
        return self.waiting([raw = raw_of(ports)](Publisher& it) { return it.progress(raw); });
      });
}

}  // namespace tw::python
