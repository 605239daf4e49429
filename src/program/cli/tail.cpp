#include <atomic>
#include <csignal>

#include "base/error.hpp"
#include "base/text.hpp"
#include "cli/connect.hpp"
#include "cli/output.hpp"
#include "client/piecemeal.hpp"
#include "module/json.hpp"
#include "tagwarden/client.hpp"

namespace tw::cli {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t lines_per_flush = 1000;

struct TailOptions {
  ConnectOptions connect;
  SubscriptionOptions subscription;
  std::uint64_t count = std::numeric_limits<std::uint64_t>::max();
  bool follow = false;
};

std::atomic<bool> interrupted = false;

void print(const Received& message, Subscription& subscriber) {
  const auto names = dynamic_cast<client::PiecemealSubscription&>(subscriber).enumerators_of(*message.source);
  fmt::print("{{\"id\":{},\"port\":{},\"tag\":{},\"value\":{},\"cursor\":\"{}\"}}\n",
             json_line(nlohmann::json(message.id())), json_line(nlohmann::json(message.source->name)),
             json_line(tag_json(message.tag)),
             json_line(module::to_json(*message.source->schema, message.payload, {.fields = names.get()})),
             subscriber.cursor());
}

void tail(TailOptions options) {
  options.subscription.until_stop = !options.follow;
  Client client(options.connect.addresses(), {.timeout = options.follow ? forever : options.connect.timeout(),
                                              .on_trouble = remark,
                                              .identity = options.connect.identity()});
  const std::unique_ptr<Subscription> subscriber = client.subscribe_raw(options.subscription);
  for (const int signal : {SIGINT, SIGTERM}) {
    std::signal(signal, [](int caught) {
      interrupted = true;
      std::signal(caught, SIG_DFL);
    });
  }
  begin_on_a_new_line();
  remark(fmt::format("reading from cursor {}", subscriber->cursor()));

  std::uint64_t unflushed = 0;
  const auto flush = [&] {
    if (std::exchange(unflushed, 0) == 0) return;
    flush_output();
    if (!options.subscription.durable.empty() && hand_output_over(interrupted)) subscriber->acknowledge();
  };
  while (options.count > 0 && !interrupted && !subscriber->ended()) {
    const std::optional<Received> message = subscriber->next(unflushed > 0 ? 0ms : 100ms);
    if (const MessageGap gap = subscriber->take_gap()) {
      remark(
          fmt::format("there is a gap: up to {} messages from {} to {} were dropped, since this subscriber "
                      "was too far behind",
                      gap.messages, to_text(gap.first), to_text(gap.last)));
      ++unflushed;
    }
    if (message) {
      print(*message, *subscriber);
      --options.count;
      ++unflushed;
    }
    if (!message || unflushed >= lines_per_flush) flush();
  }
  flush();
  try {
    subscriber->flush();
  } catch (const Unavailable&) {
    if (!subscriber->ended()) throw;
    remark("the federation stopped before the last lines were acknowledged, so they will come again");
  }
}

}  // namespace

void add_tail(CLI::App& app) {
  const auto options = std::make_shared<TailOptions>();
  SubscriptionOptions& subscription = options->subscription;
  CLI::App& command =
      *app.add_subcommand("tail", "Print the committed messages of some outputs as JSON lines");
  CLI::Option* ports = command.add_option("ports", subscription.ports,
                                          "Outputs, such as ledger.statement or 'guard[0..9].brake'");
  CLI::Option* durable =
      command
          .add_option("--durable", subscription.durable,
                      "Read as this subscriber of the federation file, and acknowledge what is printed")
          ->type_name("NAME")
          ->excludes(ports);
  CLI::Option* cursor =
      command.add_option("--cursor", subscription.cursor, "Go on after the line that had this cursor")
          ->type_name("CURSOR");
  command
      .add_flag("--from-start", subscription.from_start, "Begin with the oldest message that is still kept")
      ->excludes(cursor, durable);
  command.add_option("--count", options->count, "End after this many messages")
      ->type_name("N")
      ->check(CLI::Range(std::int64_t{0}, std::numeric_limits<std::int64_t>::max()).description(""));
  command.add_flag("--follow", options->follow, "Wait through stops and outages instead of ending");
  options->connect.add_to(command, "30s", "Give up when a shard has had no leader for this long");
  command.footer(
      "Example: tagwarden tail ledger.statement --cluster cluster.toml --count 10\n\n"
      "Exit codes: 0 the count was reached, the federation was stopped, or Ctrl-C; 1 an error;\n"
      "2 the federation is unavailable.");
  set_client_callback(command, [options] { tail(*options); });
}

}  // namespace tw::cli
