#include <csignal>
#include <future>
#include <thread>

#include "cli/connect.hpp"
#include "mqtt/bridge.hpp"

namespace tw::cli {
namespace {

using namespace std::chrono_literals;

constexpr Duration grace = 3s;

struct MqttOptions {
  ConnectOptions connect;
  std::filesystem::path file;
};

std::atomic<bool> signalled = false;

void print(const mqtt::Counts& counts) {
  fmt::print("{}\n", json_line(nlohmann::ordered_json{{"saved", counts.saved.load()},
                                                      {"repeated", counts.repeated.load()},
                                                      {"rejected", counts.rejected.load()},
                                                      {"sent", counts.sent.load()},
                                                      {"stale", counts.stale.load()},
                                                      {"oversized", counts.oversized.load()},
                                                      {"gaps", counts.gaps.load()}}));
  std::fflush(stdout);
}

void bridge(const MqttOptions& options) {
  const mqtt::Settings settings = mqtt::read_settings(options.file);
  Client client(
      options.connect.addresses(),
      {.timeout = options.connect.timeout(), .on_trouble = remark, .identity = options.connect.identity()});
  for (const int signal : {SIGINT, SIGTERM}) std::signal(signal, [](int) { signalled = true; });
  std::signal(SIGPIPE, SIG_IGN);  // The reader of its log may go.
  mqtt::Counts counts;
  std::stop_source stop;
  std::future<void> running =
      std::async(std::launch::async, [&] { mqtt::run_bridge(client, settings, counts, stop, remark); });
  while (running.wait_for(50ms) == std::future_status::timeout && !signalled && !stop.stop_requested()) {
  }
  stop.request_stop();
  const bool ended = running.wait_for(grace) == std::future_status::ready;
  print(counts);
  if (ended) return running.get();
  // Nothing that is unsaved has been acknowledged.
  remark("left without waiting for the federation or the broker; unacknowledged messages will come again");
  std::_Exit(signalled ? exit_unavailable : 1);
}

}  // namespace

void add_mqtt(CLI::App& app) {
  const auto options = std::make_shared<MqttOptions>();
  CLI::App& command =
      *app.add_subcommand("mqtt", "Bridge MQTT topics to ingress ports, and outputs to topics");
  command.add_option("file", options->file, "The bridge's file: the broker and the routes")
      ->required()
      ->type_name("FILE");
  options->connect.add_to(command, "forever", "Give up when the federation is unavailable for this long");
  command.footer(R"(A small file:
  [broker]
  host = "localhost"
  client_id = "quay"
  [[in]]
  topic = "meters/{}/reading"
  port = "meter"
  id = "serial"
  [[out]]
  port = "guard.brake"
  topic = "machines/{}/brake"
  deadline = "40ms"

It runs until Ctrl-C, and then prints its counts.

Example: tagwarden mqtt bridge.toml --cluster cluster.toml

Exit codes: 0 stopped; 1 an error; 2 the federation or the broker was unavailable at the end.)");
  set_client_callback(command, [options] { bridge(*options); });
}

}  // namespace tw::cli
