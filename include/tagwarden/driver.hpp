#pragma once

// A driver: code that reads the world on a thread of its node, and feeds one ingress port.

#include <condition_variable>
#include <mutex>

#include "tagwarden/client_publisher.hpp"
#include "tagwarden/definition.hpp"

namespace tw {

/// The base of a driver whose port carries `T`. It may hold anything and may block; none of it is saved or
/// replayed. It has a default constructor that touches nothing outside, and:
///
///     void run(tw::Feed<T>& feed);                 // Returns when done, or soon after `feed.stopping()`.
///     struct Params { ... };                       // Optional.
///     void open(const Params&, const tw::Self&);   // Optional; before `run`.
///
/// If either throws, the node logs why and starts a new one a second later.
template <class T>
struct Driver : detail::Owner, detail::DriverHooks {
  using Value = T;
};

/// A driver's port. Calls wait through any outage of its shard, and throw Unavailable only once the node is
/// exiting. A refused message makes later calls throw MessageRefused.
template <class T>
class Feed {
 public:
  explicit Feed(const abi::DriverContext& context) : context_(context), port_{*context.port} {}

  /// Returns before the message is saved. `tag` is for a port with `tags = "client"`.
  void publish(const T& value, std::optional<Tag> tag = std::nullopt) {
    patiently([&](Publisher& publisher) { publisher.publish(port_, value, tag); });
  }

  /// Promises that there is nothing more before `tag`.
  void advance(Tag tag) {
    patiently([&](Publisher& publisher) { publisher.advance(port_, tag); });
  }

  void end_stream() { advance(Tag::never()); }

  /// Waits until all that was published is saved.
  void flush() {
    patiently([](Publisher& publisher) { publisher.flush(); });
  }

  /// How many calls to `publish` were saved from this port's earlier drivers.
  std::uint64_t saved_earlier() {
    return patiently([&](Publisher& publisher) { return publisher.saved_earlier(port_); });
  }

  /// The node's time, counted from the federation's origin.
  [[nodiscard]] Time now() const { return context_.now(); }

  [[nodiscard]] bool stopping() const { return context_.stop.stop_requested(); }
  [[nodiscard]] const std::stop_token& stop_token() const { return context_.stop; }

  /// Returns false, and early, if the node is exiting.
  bool sleep(Duration duration) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    const Duration now = std::chrono::steady_clock::now().time_since_epoch();
    const std::chrono::steady_clock::time_point until{later_by(now, std::max(duration, Duration{}))};
    std::condition_variable_any{}.wait_until(lock, context_.stop, until, [] { return false; });
    return !stopping();
  }

 private:
  template <class Call>
  auto patiently(Call call) {
    while (true) {
      try {
        return call(*context_.publisher);
      } catch (const Unavailable&) {
        if (stopping()) throw;
      }
    }
  }

  const abi::DriverContext& context_;
  Port<T> port_;
};

namespace detail {

template <class T>
class DriverInstance final : public abi::Instance {
 public:
  explicit DriverInstance(const abi::Identity& identity) { call_open(driver_, identity); }

  void drive(const abi::DriverContext& context) override {
    Feed<typename T::Value> feed(context);
    driver_.run(feed);
    feed.flush();
  }

 private:
  T driver_;
};

template <class T>
class DriverType final : public abi::Type {
 public:
  DriverType() : info_(describe_type<T, ParamsOrNone<T>>(T{}, abi::Kind::ingress)) {
    if (!info_.inputs.empty() || !info_.outputs.empty() || !info_.timers.empty() || !info_.actions.empty()) {
      throw DeclarationError("a driver declares no ports, timers or actions");
    }
    info_.outputs.push_back({.name = "out", .schema = schema_of<typename T::Value>()});
  }

  [[nodiscard]] const abi::TypeInfo& info() const override { return info_; }

  [[nodiscard]] std::unique_ptr<abi::Instance> create(const abi::Identity& identity) const override {
    return std::make_unique<DriverInstance<T>>(identity);
  }

 private:
  abi::TypeInfo info_;
};

template <class T>
concept IsDriver = std::is_base_of_v<Driver<typename T::Value>, T>;

}  // namespace detail
}  // namespace tw
