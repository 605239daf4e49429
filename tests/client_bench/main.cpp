// A gateway: it publishes to every gate of gateway.toml, reads every ledger back, and checks and times each
// answer.

#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <future>

#include "clients/module/books.hpp"
#include "tagwarden/client.hpp"

namespace {

using namespace std::chrono_literals;

struct Options {
  std::vector<std::string> addresses;
  std::string identity;
  std::size_t rate = 50'000;
  std::size_t seconds = 5;
  std::size_t note_bytes = 100;
  int patience_ms = 50;
};

double milliseconds(tw::Duration duration) {
  return std::chrono::duration<double, std::milli>(duration).count();
}

/// Each charge's amount is the time at which it was due, so a wait for the window counts as lag.
void publish(tw::Client& client, const Options& options) {
  const auto publisher = client.publisher();
  const auto gates = publisher->ports<Charge>("gate");
  Charge charge{.note = std::string(options.note_bytes, 'x')};
  const tw::Time start = client.now();
  for (std::size_t sent = 0; sent < options.rate * options.seconds; ++sent) {
    const tw::Time exact = start + tw::Duration{1s} * sent / options.rate;
    const tw::Time due = std::chrono::floor<std::chrono::milliseconds>(exact);
    std::this_thread::sleep_for(due - client.now());
    charge.amount = due.count();
    publisher->publish(gates[sent % gates.size()], charge);
  }
  publisher->flush();
}

int run(const Options& options) {
  tw::Client client(options.addresses, {.patience = std::chrono::milliseconds{options.patience_ms},
                                        .identity = options.identity});
  const auto subscription = client.subscribe<Balance>({.ports = {"ledger"}});
  const tw::Time start = client.now();
  auto publishing = std::async(std::launch::async, [&] { publish(client, options); });

  std::vector<std::optional<std::int64_t>> totals(subscription->sources().size());
  std::vector<tw::Duration> lags(options.rate * options.seconds);
  for (tw::Duration& lag : lags) {
    const tw::Received message = subscription->next(30s).value();
    const auto balance = message.as<Balance>();
    std::optional<std::int64_t>& total = totals[message.source->index];
    if (total && *total + balance.amount != balance.total)
      throw std::runtime_error("a gap before " + message.id());
    total = balance.total;
    lag = client.now() - tw::Time{balance.amount};
  }
  const double seconds = milliseconds(client.now() - start) / 1000;
  publishing.get();
  if (subscription->next(200ms)) throw std::runtime_error("more came back than was sent");

  std::ranges::sort(lags);
  fmt::print(
      "{:.0f} messages/s each way, {:.2f} cores, round trip p50 {:.2f} ms, p99 {:.2f} ms, max {:.1f} ms\n",
      static_cast<double>(lags.size()) / seconds,
      static_cast<double>(std::clock()) / CLOCKS_PER_SEC / seconds, milliseconds(lags[lags.size() / 2]),
      milliseconds(lags[lags.size() * 99 / 100]), milliseconds(lags.back()));
  return 0;
}

}  // namespace

int main(int argc, char** argv) {
  Options options;
  CLI::App app{"Times the client library against a running gateway.toml"};
  app.add_option("addresses", options.addresses, "HOST:PORT of any node")->required();
  app.add_option("--identity", options.identity,
                 "The file with the client's key, if the nodes have certificates");
  app.add_option("--rate", options.rate, "Messages a second")->check(CLI::PositiveNumber);
  app.add_option("--seconds", options.seconds)->check(CLI::PositiveNumber);
  app.add_option("--note-bytes", options.note_bytes);
  app.add_option("--patience-ms", options.patience_ms);
  CLI11_PARSE(app, argc, argv);
  return run(options);
}
