#pragma once

// A sink: code that acts on the world, and therefore sees committed messages only.

#include <boost/container/small_vector.hpp>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "tagwarden/definition.hpp"
#include "tagwarden/message.hpp"

namespace tw {

/// The base of a sink type. Each instance is an object of its own, and may hold anything; none of it is
/// saved. It has inputs, a default constructor that touches nothing outside, and:
///
///     void declare(tw::Deliveries& deliver);       // A callback for each input.
///     struct Params { ... };                       // Optional.
///     void open(const Params&, const tw::Self&);   // Optional; before the first delivery.
///     void fail_safe();                            // Optional; see below.
///
/// On a pinned sink with a `command_period`, `fail_safe` runs when an owed command is not there by the sink's
/// deadline, and when the node exits. It has another thread, so it may run during a callback. It has the
/// sink's `time_limit`, as `open` and the callbacks do.
struct Sink : detail::Owner, detail::SinkHooks {};

/// A committed message. After a crash it may come again, with the same id.
template <class T>
struct Delivery {
  T value{};
  std::string_view sink;  // Such as "drive[7]".
  std::string_view input;
  std::uint32_t slot = 0;
  Tag tag;
  Duration lag{};      // Local time less the tag's, or more if the message is really older.
  bool stale = false;  // The sink has a deadline, and `lag` is past it.
  bool tardy = false;  // It came after the sink had closed its tag.
  MessageGap gap{};    // What was dropped for this sink since its last message.

  const T& operator*() const { return value; }
  const T* operator->() const { return &value; }

  /// Unique in the federation's life, such as "drive[7].brake[0]@30000000+0".
  [[nodiscard]] std::string id() const {
    return std::string{sink} + "." + std::string{input} + "[" + std::to_string(slot) + "]@" +
           std::to_string(tag.time.count()) + "+" + std::to_string(tag.microstep);
  }
};

namespace detail {
struct SinkCallback {
  std::function<void(const abi::Delivery&, std::string_view sink, std::string_view input)> call;
  std::string_view input;
};
}  // namespace detail

class Deliveries {
 public:
  Deliveries(const Sink& owner, std::span<detail::SinkCallback> callbacks)
      : owner_(owner), callbacks_(callbacks) {}

  /// The callback takes a `const Delivery<T>&`. It runs on the shard's thread, so it must not block.
  template <class T, bool Wide, class Callback>
  void on(const detail::Port<T, detail::Role::input, Wide>& port, Callback callback) {
    if (port.owner != &owner_) throw DeclarationError("a callback names a port of another sink");
    if (callbacks_[port.position].call) {
      throw DeclarationError("the input '" + detail::Registry::declared(owner_).inputs[port.position].name +
                             "' has two callbacks");
    }
    callbacks_[port.position].call = [callback](const abi::Delivery& got, std::string_view sink,
                                                std::string_view input) mutable {
      callback(Delivery<T>{from_message<T>(got.payload), sink, input, got.slot, got.tag, got.lag, got.stale,
                           got.tardy, got.gap});
    };
  }

 private:
  const Sink& owner_;
  std::span<detail::SinkCallback> callbacks_;
};

namespace detail {

template <class T>
class SinkInstance final : public abi::Instance {
 public:
  using Params = ParamsOrNone<T>;

  SinkInstance() {
    callbacks_.resize(ports().inputs.size());
    Deliveries deliveries{sink_, {callbacks_.data(), callbacks_.size()}};
    sink_.declare(deliveries);
    const abi::TypeInfo& type = ports();
    if (!type.outputs.empty() || !type.timers.empty() || !type.actions.empty()) {
      throw DeclarationError("a sink has only inputs: no outputs, timers or actions");
    }
    for (std::size_t i = 0; i < callbacks_.size(); ++i) {
      if (!callbacks_[i].call)
        throw DeclarationError("the input '" + type.inputs[i].name + "' has no callback");
      callbacks_[i].input = type.inputs[i].name;
    }
  }

  void open(const abi::Identity& identity) {
    name_ = identity.name;
    call_open(sink_, identity);
  }

  void deliver(const abi::Delivery& delivery) override {
    const SinkCallback& callback = callbacks_[delivery.port];
    callback.call(delivery, name_, callback.input);
  }

  void fail_safe() override {
    if constexpr (has_fail_safe<T>) {
      static_assert(
          requires { sink_.fail_safe(); },
          "fail_safe is a hook: it is public, and one from a second base class needs `using "
          "Base::fail_safe;`");
      sink_.fail_safe();
    }
  }

  [[nodiscard]] T& sink() { return sink_; }

 private:
  [[nodiscard]] const abi::TypeInfo& ports() const { return Registry::declared(sink_); }

  // What every delivery needs comes first and in place, where the runtime fetches it ahead.
  boost::container::small_vector<SinkCallback, 1> callbacks_;
  std::string name_;
  T sink_;
};

template <class T>
class SinkType final : public abi::Type {
 public:
  SinkType()
      : info_(describe_type<T, typename SinkInstance<T>::Params>(SinkInstance<T>{}.sink(), abi::Kind::sink)) {
    info_.has_fail_safe = has_fail_safe<T>;
  }

  [[nodiscard]] const abi::TypeInfo& info() const override { return info_; }

  [[nodiscard]] std::unique_ptr<abi::Instance> create(const abi::Identity& identity) const override {
    auto instance = std::make_unique<SinkInstance<T>>();
    instance->open(identity);
    return instance;
  }

 private:
  abi::TypeInfo info_;
};

}  // namespace detail
}  // namespace tw
