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
    // This may throw, but takes no message if it does.
    if (const auto ready = subscription_.get()->next(Duration{})) return message_of(*ready);
    const client::Instant deadline = client::instant_in(wait);
    while (!ended() && client::steady_now() < deadline) {
      check_signals();
      const auto subscription = subscription_.get();
      const Duration slice = std::min<Duration>(between_signal_checks, deadline - client::steady_now());
      if (const auto came = unlocked([&] { return subscription->next(slice); })) return message_of(*came);
    }
    return py::none();
  }

  /// Waits for the first, and adds those that are there already.
  py::list take(std::size_t most, Duration wait) {
    py::list messages;
    try {
      while (messages.size() < most) {
        const py::object message = next(messages.empty() ? wait : Duration{});
        if (message.is_none()) break;
        messages.append(message);
      }
    } catch (const ClientError&) {
      // The cursor is past those in hand. The cause will come up again.
      if (messages.empty()) throw;
    }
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

  py::object message_of(const Received& received) {
    auto* const type = reinterpret_cast<PyTypeObject*>(message_type_.ptr());
    try {
      py::object value = codecs_[received.source->index]->decode(received.payload);
      py::object message = owned(type->tp_alloc(type, 3));
      PyTuple_SET_ITEM(message.ptr(), 0, value.release().ptr());
      PyTuple_SET_ITEM(message.ptr(), 1, py::cast(received.tag).release().ptr());
      PyTuple_SET_ITEM(message.ptr(), 2, names_[received.source->index].inc_ref().ptr());
      return message;
    } catch (...) {
      dropped_ = received.id();
      throw;
    }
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
