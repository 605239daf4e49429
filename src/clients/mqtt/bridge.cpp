#include "mqtt/bridge.hpp"

#include <xxhash.h>

#include <future>
#include <list>
#include <map>

#include "mqtt/inbound.hpp"
#include "mqtt/outbound.hpp"
#include "os/rest.hpp"

namespace tw::mqtt {
namespace {

using namespace std::chrono_literals;

constexpr Duration reconnect_delay = 500ms;
/// For all routes to be checked before any is served. One whose shard is down takes until that is back.
constexpr Duration time_to_check = 2s;

/// Legs that rest on one generation of the federation, and are replaced after a change.
struct Generation {
  Generation(const Client& of, const Settings& settings)
      : client(client::Piecemeal::current(of)),
        routing(settings.in, std::bind_front(client::Piecemeal::find_ports, std::ref(client))) {
    // Any connection takes something from a bridge that still runs, which a wrong file must not do.
    for (const OutRoute& route : settings.out) check_outbound(client, route, routing);
  }

  [[nodiscard]] bool is_over() const { return client::Piecemeal::is_outdated(client); }

  Client client;
  const Routing routing;
  std::stop_source stop;
};

/// Runs each leg on a thread of its own, so that none waits for another's shard or connection.
class Legs {
 public:
  using Make = std::function<std::unique_ptr<Leg>()>;

  /// The bridge is ready once so many `lasting` ones are.
  Legs(std::size_t lasting, const Shared& shared, std::stop_source bridge_stop)
      : lasting_(lasting), shared_(shared), bridge_stop_(std::move(bridge_stop)) {}

  /// With no `generation`, it carries on through a change.
  void start(const std::string& name, const Make& make, bool lasts, const Generation* generation) {
    const std::scoped_lock lock(mutex_);
    threads_[generation].push_back(
        std::async(std::launch::async, [=, this] { serve(name, make, lasts, generation); }));
  }

  void await_made(std::size_t count) const {
    while (made_ < count && boot_time() < checked_by_ && os::rest(2ms, stop_.get_token())) continue;
  }

  /// Waits for the end of that generation's legs, and returns whether the bridge goes on.
  bool outlast(Generation& generation) {
    while (!generation.is_over() && os::rest(20ms, stop_.get_token())) continue;
    generation.stop.request_stop();
    join(&generation);
    return !stop_.stop_requested();
  }

  /// Throws the first failure.
  void finish(const std::exception_ptr& failure) {
    stop_.request_stop();
    join(nullptr);
    if (failure_ || failure) std::rethrow_exception(failure_ ? failure_ : failure);
  }

 private:
  /// Also waits for those that start meanwhile.
  void join(const Generation* generation) {
    for (std::unique_lock lock(mutex_); !threads_[generation].empty(); lock.lock()) {
      const std::list<std::future<void>> awaited = std::exchange(threads_[generation], {});
      lock.unlock();
      for (const std::future<void>& thread : awaited) thread.wait();
    }
  }

  void serve(const std::string& name, const Make& make, bool lasts, const Generation* generation) {
    std::unique_ptr<Leg> leg;
    try {
      if (stop_.stop_requested()) return;
      leg = make();
      if (lasts) ++made_;
      await_made(lasting_);
      keep_running(*leg, name, lasts, (generation != nullptr ? generation->stop : stop_).get_token());
      leg->finish();
    } catch (const QueueNameTaken&) {
      const std::scoped_lock lock(mutex_);
      if (!failure_) failure_ = std::current_exception();
      stop_.request_stop();
    } catch (const std::exception& error) {
      if (generation != nullptr && generation->is_over()) return;  // The next one meets what still holds.
      const std::scoped_lock lock(mutex_);
      if (failure_) return;
      failure_ = std::current_exception();
      // Any leg may be stuck in an outage, so the cause cannot wait for it.
      if (lasting_ > 1 || leg) shared_.say(fmt::format("stopping: {}", error.what()));
      bridge_stop_.request_stop();
    }
  }

  void keep_running(Leg& leg, const std::string& name, bool lasts, const std::stop_token& stop) {
    const std::string broker = fmt::format("the broker at {}:{}", shared_.broker.host, shared_.broker.port);
    bool is_awaited = lasts;
    bool may_yet_begin = lasts;
    std::string trouble;
    const auto ready = [&] {
      if (!std::exchange(trouble, {}).empty()) shared_.say(name + " is connected to the broker");
      if (std::exchange(is_awaited, false) && ++ready_ == lasting_) shared_.say("the bridge is ready");
    };
    const auto rest_after = [&](const BrokerLost& lost) {
      if (std::exchange(trouble, lost.what()) != lost.what())
        shared_.say(fmt::format("{} has no connection to {}, and tries again: {}", name, broker, trouble));
      os::rest(reconnect_delay, stop);
    };
    while (!stop.stop_requested() && !stop_.stop_requested()) {
      try {
        return leg.run(stop, ready);
      } catch (const Redial& cause) {
        shared_.say(cause.what());
      } catch (const BrokerRefusal& refusal) {
        // If it refuses all of them from the start, the bridge is set up wrongly, and to end harms no route.
        if (std::exchange(may_yet_begin, false) && ++refused_ == lasting_ && !shared_.has_served)
          throw Error("cannot use {}: {}", broker, refusal.what());
        rest_after(refusal);
      } catch (const BrokerLost& lost) {
        rest_after(lost);
      }
    }
  }

  const std::size_t lasting_;
  const Shared& shared_;
  std::stop_source bridge_stop_;
  std::stop_source stop_;
  const std::stop_callback<std::function<void()>> with_bridge_{bridge_stop_.get_token(),
                                                               [this] { stop_.request_stop(); }};
  const Duration checked_by_ = boot_time() + time_to_check;
  std::atomic<std::size_t> made_ = 0;
  std::atomic<std::size_t> ready_ = 0;
  std::atomic<std::size_t> refused_ = 0;
  std::mutex mutex_;
  std::exception_ptr failure_;
  std::map<const Generation*, std::list<std::future<void>>> threads_;
};

/// A connection is named by its topic, wherever its route stands in the file. The routes of a durable
/// subscriber share one.
std::map<std::string, std::vector<OutRoute>> by_connection(const std::vector<OutRoute>& routes) {
  std::map<std::string, std::vector<OutRoute>> connections;
  for (const OutRoute& route : routes) {
    const std::string key = route.durable.empty() ? route.topic : "#" + route.durable;
    const auto name = [](std::uint32_t number) { return fmt::format("{:08x}", number); };
    const auto is_taken = [&](std::uint32_t number) {
      const auto found = connections.find(name(number));
      return found != connections.end() &&
             (route.durable.empty() || found->second.front().durable != route.durable);
    };
    std::uint32_t number = XXH32(key.data(), key.size(), 0);
    while (is_taken(number)) ++number;
    connections[name(number)].push_back(route);
  }
  return connections;
}

void run_legs(const Client& client, const Settings& settings, const Shared& shared, std::uint32_t naming,
              const std::stop_source& stop) {
  std::optional<Generation> generation{std::in_place, client, settings};
  const auto outs = by_connection(settings.out);
  BridgeFence fence(settings.broker);
  const bool shares_fence = std::ranges::count(settings.out, "", &OutRoute::durable) > 1;
  Legs legs(outs.size() + generation->routing.ports_by_shard().size(), shared, stop);
  const auto run = [&](Generation& now, bool is_first) {
    Inbound inbound(now.client, now.routing, shared, naming, [&](const std::string& former) {
      legs.start(former, std::bind_front(make_former_queue, std::ref(inbound), former), false, &now);
    });
    for (const auto& [suffix, routes] : outs) {
      const bool commands = routes.front().durable.empty();
      if (!commands && !is_first) continue;
      const std::string name = fence_name(settings.broker) + (commands && !shares_fence ? "" : suffix);
      legs.start(name,
                 std::bind_front(make_outbound, now.client, routes, name,
                                 commands && shares_fence ? &fence : nullptr, std::cref(shared)),
                 true, commands ? &now : nullptr);
    }
    // These take the session from any bridge that still runs, so the other routes are checked first.
    legs.await_made(outs.size());
    for (const auto& [shard, ports] : now.routing.ports_by_shard())
      legs.start(inbound.queues.of(shard).name, std::bind_front(make_shard_queue, std::ref(inbound), shard),
                 true, &now);
    return legs.outlast(now);
  };
  try {
    for (bool is_first = true; run(*generation, is_first); is_first = false) {
      shared.say("the federation has changed, so the routes are laid out again");
      generation.emplace(client, settings);
    }
  } catch (const std::exception&) {
    legs.finish(std::current_exception());
  }
  legs.finish(nullptr);
}

}  // namespace

void run_bridge(Client& client, const Settings& settings, Counts& counts, const std::stop_source& stop,
                const std::function<void(const std::string&)>& say) {
  const Shared shared{settings.broker, counts, say};
  for (std::uint32_t naming = 0;; ++naming) {
    try {
      return run_legs(client, settings, shared, naming, stop);
    } catch (const QueueNameTaken& taken) {
      say(taken.what());
    }
  }
}

}  // namespace tw::mqtt
