#include "mqtt/bridge.hpp"

#include <future>

#include "mqtt/inbound.hpp"
#include "mqtt/outbound.hpp"
#include "os/rest.hpp"

namespace tw::mqtt {
namespace {

using namespace std::chrono_literals;

constexpr Duration reconnect_delay = 500ms;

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

}  // namespace

void run_bridge(Client& client, const Settings& settings, Counts& counts, std::stop_source stop,
                const std::function<void(const std::string&)>& say) {
  const Shared shared{settings.broker, counts, say};
  std::vector<std::unique_ptr<Leg>> legs;
  legs.reserve(settings.out.size() + 1);
  for (const OutRoute& route : settings.out)
    legs.push_back(make_outbound(client, route,
                                 fmt::format("{}-out{}", settings.broker.client_id, legs.size()), shared));
  if (!settings.in.empty()) legs.push_back(make_inbound(client, settings.in, shared));

  std::atomic<std::size_t> unready = legs.size();
  std::vector<std::future<void>> threads;
  threads.reserve(legs.size());
  for (const std::unique_ptr<Leg>& leg : legs) {
    threads.push_back(std::async(std::launch::async, [&] {
      try {
        keep_running(*leg, shared, stop.get_token(), [&] {
          if (--unready == 0) say("the bridge is ready");
        });
      } catch (const std::exception& error) {
        // Another leg may be stuck in an outage, so the cause cannot wait for it.
        if (legs.size() > 1) say(fmt::format("stopping: {}", error.what()));
        stop.request_stop();
        throw;
      }
    }));
  }
  for (std::future<void>& thread : threads) thread.get();
}

}  // namespace tw::mqtt
