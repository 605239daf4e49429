#include "mqtt/bridge.hpp"

#include <xxhash.h>

#include <future>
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

void keep_running(Leg& leg, const Shared& shared, const std::stop_token& stop,
                  const std::function<void()>& first_ready) {
  bool was_ready = false;
  std::string trouble;
  const auto ready = [&] {
    if (!std::exchange(trouble, {}).empty()) shared.say("connected to the broker");
    if (!std::exchange(was_ready, true)) first_ready();
  };
  while (!stop.stop_requested()) {
    try {
      leg.run(stop, ready);
    } catch (const Redial& cause) {
      shared.say(cause.what());
    } catch (const BrokerLost& lost) {
      if (std::exchange(trouble, lost.what()) != lost.what()) {
        shared.say(fmt::format("no connection to the broker at {}:{}, so trying again: {}",
                               shared.broker.host, shared.broker.port, trouble));
      }
      os::rest(reconnect_delay, stop);
    }
  }
  leg.finish();
}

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

}  // namespace

void run_bridge(Client& client, const Settings& settings, Counts& counts, std::stop_source stop,
                const std::function<void(const std::string&)>& say) {
  const Shared shared{settings.broker, counts, say};
  // Any connection takes something from a bridge that still runs, which a wrong file must not do.
  check_inbound(client, settings.in);
  const auto outs = by_connection(settings.out);
  Fence fence(settings.broker);
  const bool shares_fence = std::ranges::count(settings.out, "", &OutRoute::durable) > 1;
  const std::size_t legs = outs.size() + (settings.in.empty() ? 0 : 1);
  std::atomic<std::size_t> made = 0;
  std::atomic<std::size_t> unready = legs;
  const auto await_made = [&, until = boot_time() + time_to_check](std::size_t count) {
    while (made < count && boot_time() < until && os::rest(2ms, stop.get_token())) continue;
  };
  const auto serve = [&](const std::function<std::unique_ptr<Leg>()>& make) {
    std::unique_ptr<Leg> leg;
    try {
      if (stop.stop_requested()) return;
      leg = make();
      ++made;
      await_made(legs);
      keep_running(*leg, shared, stop.get_token(), [&] {
        if (--unready == 0) say("the bridge is ready");
      });
    } catch (const std::exception& error) {
      // Any leg may be stuck in an outage, so the cause cannot wait for it.
      if (legs > 1 || leg) say(fmt::format("stopping: {}", error.what()));
      stop.request_stop();
      throw;
    }
  };

  std::vector<std::future<void>> threads;
  threads.reserve(legs);
  for (const auto& out : outs) {
    threads.push_back(std::async(std::launch::async, serve, [&] {
      const auto& [suffix, routes] = out;
      const bool commands = routes.front().durable.empty();
      const bool is_fence = commands && !shares_fence;
      return make_outbound(client, routes, fence_name(settings.broker) + (is_fence ? "" : suffix),
                           commands && shares_fence ? &fence : nullptr, shared);
    }));
  }
  if (!settings.in.empty()) {
    // It takes the session from any bridge that still runs, so the other routes are checked first.
    await_made(outs.size());
    threads.push_back(
        std::async(std::launch::async, serve, [&] { return make_inbound(client, settings.in, shared); }));
  }
  for (std::future<void>& thread : threads) thread.get();
}

}  // namespace tw::mqtt
