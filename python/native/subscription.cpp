#include "client/alarm.hpp"
#include "native/client.hpp"

namespace tw::python {
namespace {

class PythonSubscription {
 public:
  /// `message_type` is a tuple of a value, a tag and a port's name.
  PythonSubscription(const PythonClient& client, const SubscriptionOptions& options, Codecs codecs,
                     py::type message_type)
      : subscription_("subscription",
                      interruptibly([client = client.client.get(), options, expected = codecs.expected()] {
                        return client->subscribe_raw(options, expected.get());
                      })),
        message_type_(std::move(message_type)) {
    for (const Source& source : subscription_.get()->sources()) {
      names_.push_back(text_of(source.name));
      codecs_.push_back(codecs.of(*source.schema));
    }
  }

  /// None if `wait` passes first, or the subscription has ended.
  py::object next(Duration wait) {
    const py::list one = take(1, wait);
    return one.empty() ? py::none() : py::object{one[0]};
  }

  /// Waits for the first, and adds those that are there already. The place moves last, after all that a
  /// signal's handler could interrupt.
  py::list take(std::size_t most, Duration wait) {
    const auto subscription = subscription_.get();
    std::vector<Received> came = subscription->peek(most, Duration{});
    const client::Instant deadline = client::instant_in(wait);
    while (came.empty() && most > 0 && !ended() && client::steady_now() < deadline) {
      check_signals();
      const Duration slice = std::min<Duration>(between_signal_checks, deadline - client::steady_now());
      came = unlocked([&] { return subscription->peek(most, slice); });
    }
    check_signals();
    py::list messages;
    for (const Received& received : came) {
      try {
        messages.append(message_of(received));
      } catch (...) {
        if (!decodes(received)) drop(received, messages.size() + 1);
        throw;
      }
    }
    check_signals();
    for (std::size_t left = came.size(); left > 0; --left) subscription->next(Duration{});
    return messages;
  }

  [[nodiscard]] bool ended() const { return subscription_.get()->ended(); }
  [[nodiscard]] const std::vector<py::object>& ports() const { return names_; }
  [[nodiscard]] std::string cursor() const { return intact()->cursor(); }
  void acknowledge() { intact()->acknowledge(); }
  void flush() {
    interruptibly([subscription = subscription_.get()] { subscription->flush(); });
  }
  void close() { subscription_.close(); }

 private:
  [[nodiscard]] Subscription* intact() const {
    if (dropped_.empty()) return subscription_.get().get();
    throw ClientError(dropped_ +
                      " could not be decoded, so the subscription's place is past a message that "
                      "the program has not seen");
  }

  /// If a second try works, it was a signal's handler that ended the first.
  bool decodes(const Received& received) {
    try {
      message_of(received);
      return true;
    } catch (const std::exception&) {
      return false;
    }
  }

  void drop(const Received& undecodable, std::size_t count) {
    dropped_ = undecodable.id();
    for (; count > 0; --count) subscription_.get()->next(Duration{});
  }

  py::object message_of(const Received& received) {
    auto* const type = reinterpret_cast<PyTypeObject*>(message_type_.ptr());
    py::object value = codecs_[received.source->index]->decode(received.payload);
    py::object message = owned(type->tp_alloc(type, 3));
    PyTuple_SET_ITEM(message.ptr(), 0, value.release().ptr());
    PyTuple_SET_ITEM(message.ptr(), 1, py::cast(received.tag).release().ptr());
    PyTuple_SET_ITEM(message.ptr(), 2, names_[received.source->index].inc_ref().ptr());
    return message;
  }

  Closable<Subscription> subscription_;
  py::type message_type_;
  std::vector<py::object> names_;  // These two are by source.
  std::vector<SharedCodec> codecs_;
  std::string dropped_;
};

}  // namespace

void bind_subscription(py::module_& core) {
  core.def("message_id", [](std::string port, Tag tag) {
    const Source source{std::move(port)};
    return Received{&source, tag}.id();
  });
  py::class_<PythonSubscription>(core, "Subscription")
      .def(py::init([](const PythonClient& client, std::vector<std::string> ports, std::string durable,
                       std::string cursor, bool from_start, bool until_stop, std::size_t window_bytes,
                       SharedCodec declared, py::type message_type) {
        return PythonSubscription{
            client,
            {std::move(ports), std::move(durable), std::move(cursor), from_start, until_stop, window_bytes},
            Codecs{std::move(declared)},
            std::move(message_type)};
      }))
      .def("next", &PythonSubscription::next)
      .def("take", &PythonSubscription::take)
      .def("ended", &PythonSubscription::ended)
      .def("ports", &PythonSubscription::ports)
      .def("cursor", &PythonSubscription::cursor)
      .def("acknowledge", &PythonSubscription::acknowledge)
      .def("flush", &PythonSubscription::flush)
      .def("close", &PythonSubscription::close);
}

}  // namespace tw::python
