#include "client/alarm.hpp"
#include "client/piecemeal.hpp"
#include "module/conform.hpp"
#include "native/client.hpp"
#include "native/gap.hpp"
#include "native/message.hpp"
#include "tagwarden/codec.hpp"

namespace tw::python {
namespace {

class PythonSubscription {
 public:
  /// `message_type` is tagwarden.Message.
  PythonSubscription(const PythonClient& client, const SubscriptionOptions& options, Codecs codecs,
                     py::type message_type)
      : subscription_("subscription",
                      interruptibly([client = client.client.get(), options, expected = codecs.expected()] {
                        return expected ? client->subscribe_raw(options, expected->schema, expected->facts)
                                        : client->subscribe_raw(options);
                      })),
        message_type_(std::move(message_type)),
        codecs_by_schema_(std::move(codecs)) {
    ports();
  }

  /// None if `wait` passes first, or the subscription has ended.
  py::object offer_one(Duration wait) {
    const py::list one = offer(1, wait);
    return one.empty() ? py::none() : py::object{one[0]};
  }

  /// Waits for the first, and adds those that are there already. They are offered again until `given` is set.
  py::list offer(std::size_t most, Duration wait) {
    const auto subscription = settled();
    std::vector<Received> came = subscription->peek(most, Duration{});
    const client::Instant deadline = client::instant_in(wait);
    while (came.empty() && most > 0 && !ended() && client::steady_now() < deadline) {
      check_signals();
      const Duration slice = std::min<Duration>(between_signal_checks, deadline - client::steady_now());
      came = unlocked([&] { return subscription->peek(most, slice); });
    }
    lost_ = std::make_shared<std::size_t>();
    py::list messages;
    for (const Received& received : came) {
      try {
        messages.append(message_of(received));
      } catch (...) {
        if (was_interrupted(received)) throw;
        if (!messages.empty()) break;  // The next call meets it first.
        dropped_ = received.id();
        subscription->next(Duration{});
        throw;
      }
    }
    offered_ = messages.size();
    return messages;
  }

  [[nodiscard]] bool ended() { return settled()->ended(); }
  /// A durable subscriber may gain some by a change.
  py::list ports() {
    for (const Source& source : std::span{subscription_.get()->sources()}.subspan(names_.size())) {
      names_.push_back(text_of(source.name));
      codecs_.push_back(codecs_by_schema_.of(*source.schema));
      ports_.append(names_.back());
    }
    return ports_;
  }
  [[nodiscard]] std::string cursor() { return intact()->cursor(); }
  py::object take_gap() { return gap_of(settled()->take_gap()); }
  void acknowledge() { intact()->acknowledge(); }
  void flush() {
    interruptibly([subscription = subscription_.get()] { subscription->flush(); });
  }
  void close() { subscription_.close(); }

  /// What was last offered has been returned to the program.
  bool given = false;

 private:
  std::shared_ptr<Subscription> settled() {
    auto subscription = subscription_.get();
    if (std::exchange(given, false) && *lost_ < offered_) {
      for (; offered_ > 0; --offered_) subscription->next(Duration{});
    }
    return subscription;
  }

  [[nodiscard]] Subscription* intact() {
    if (dropped_.empty()) return settled().get();
    throw ClientError(dropped_ +
                      " could not be decoded, so the subscription's place is past a message that "
                      "the program has not seen");
  }

  /// Whether it was a signal's handler that ended the decoding, whose exception is in hand.
  bool was_interrupted(const Received& received) {
    try {
      throw;
    } catch (const py::error_already_set& error) {
      return !error.matches(PyExc_Exception) || decodes(received);
    } catch (const DecodeError&) {
      return false;
    }
  }

  bool decodes(const Received& received) {
    try {
      message_of(received);
      return true;
    } catch (const std::exception&) {
      return false;
    }
  }

  py::object message_of(const Received& received) {
    if (received.source->index >= codecs_.size()) ports();
    SharedCodec codec = codecs_[received.source->index];
    while (!codecs_by_schema_.is_declared() &&
           module::may_be_of_later_version(codec->schema(), received.payload) &&
           take_later_version(codec, *dynamic_cast<client::PiecemealSubscription&>(*subscription_.get())
                                          .enumerators_of(*received.source)))
      codecs_[received.source->index] = codec;
    const py::object value = codec->decode(received.payload);
    return make_message(message_type_, {value, py::cast(received.tag), names_[received.source->index]},
                        lost_);
  }

  Closable<Subscription> subscription_;
  py::type message_type_;
  Codecs codecs_by_schema_;
  py::list ports_;
  std::vector<py::object> names_;  // These two are by source.
  std::vector<SharedCodec> codecs_;
  std::size_t offered_ = 0;
  LostCount lost_;  // Of those that were last offered.
  std::string dropped_;
};

}  // namespace

void bind_subscription(py::module_& core) {
  bind_message(core);
  core.def("message_id", [](std::string port, Tag tag) {
    const Source source{std::move(port)};
    return Received{&source, tag}.id();
  });
  py::class_<PythonSubscription>(core, "Subscription")
      .def(py::init([](const PythonClient& client, std::vector<std::string> ports, std::string durable,
                       std::string cursor, bool from_start, bool until_stop, std::size_t window_bytes,
                       SharedCodec declared, const SubjectsAndSenses& facts, py::type message_type,
                       const std::optional<SeatFields>& held) {
        const auto as_seat = [](const auto&... fields) { return std::optional{tw::Seat{fields...}}; };
        return PythonSubscription{client,
                                  {std::move(ports),
                                   std::move(durable),
                                   std::move(cursor),
                                   from_start,
                                   until_stop,
                                   window_bytes,
                                   {},
                                   held ? std::apply(as_seat, *held) : std::nullopt},
                                  Codecs{std::move(declared), facts},
                                  std::move(message_type)};
      }))
      .def("offer_one", &PythonSubscription::offer_one)
      .def("offer", &PythonSubscription::offer)
      .def_readwrite("given", &PythonSubscription::given)
      .def("ended", &PythonSubscription::ended)
      .def("ports", &PythonSubscription::ports)
      .def("cursor", &PythonSubscription::cursor)
      .def("take_gap", &PythonSubscription::take_gap)
      .def("acknowledge", &PythonSubscription::acknowledge)
      .def("flush", &PythonSubscription::flush)
      .def("close", &PythonSubscription::close);
}

}  // namespace tw::python
