#include <future>
#include <map>
#include <mutex>
#include <unordered_map>

#include "base/error.hpp"
#include "cli/connect.hpp"
#include "cli/output.hpp"
#include "cli/publish_input.hpp"
#include "cli/publish_spooled.hpp"
#include "client/relay.hpp"
#include "module/json.hpp"
#include "tagwarden/client.hpp"

namespace tw::cli {
namespace {

/// Knows the line of each message that is not yet saved, and prints the receipts.
class Receipts {
 public:
  void expect(std::uint64_t line) {
    const std::scoped_lock lock(mutex_);
    lines_[++numbered_] = line;
  }

  std::uint64_t line_of(std::uint64_t number) {
    const std::scoped_lock lock(mutex_);
    return lines_.at(number);
  }

  void print(Receipt receipt) {
    const std::scoped_lock lock(mutex_);
    print_line(lines_.extract(receipt.number).mapped(), true, receipt.earlier);
    // A program that waits for each receipt before it writes the next line would otherwise hang in silence.
    if (receipt.earlier && passed_over_++ == 0)
      remark("this session has saved lines before. Their receipts wait until all of them have come again");
  }

  /// Each number through that one has had its receipt, if it was saved.
  void print_dropped(std::uint64_t through) {
    const std::scoped_lock lock(mutex_);
    while (!lines_.empty() && lines_.begin()->first <= through)
      print_line(lines_.extract(lines_.begin()).mapped(), false, false);
  }

  void print_first_tag(std::uint64_t line, Tag first) {
    const std::scoped_lock lock(mutex_);
    fmt::print("{}\n", json_line(nlohmann::ordered_json{{"line", line}, {"first_tag", tag_json(first)}}));
    std::fflush(stdout);
  }

  std::uint64_t passed_over() {
    const std::scoped_lock lock(mutex_);
    return passed_over_;
  }

 private:
  static void print_line(std::uint64_t line, bool saved, bool earlier) {
    std::fputs(fmt::format("{{\"line\":{},\"saved\":{},\"earlier\":{}}}\n", line, saved, earlier).c_str(),
               stdout);
    std::fflush(stdout);
  }

  std::mutex mutex_;
  std::map<std::uint64_t, std::uint64_t> lines_;
  std::uint64_t numbered_ = 0;
  std::uint64_t passed_over_ = 0;
};

class Publication {
 public:
  explicit Publication(const PublishOptions& options)
      : options_(options),
        client_(options.connect.addresses(), {.timeout = options.connect.timeout(),
                                              .on_trouble = remark,
                                              .identity = options.connect.identity()}),
        publisher_(client_.publisher({.session = options.session,
                                      .replays = true,
                                      .on_saved = [this](Receipt receipt) { receipts_.print(receipt); }})) {}

  void run(WatchfulInput& input) {
    if (!options_.pool.empty()) take_seat();
    if (!options_.port.empty() && port_named(options_.port).client_tags) {
      throw Error(R"({0} needs tags: leave it off the command line and write lines such as )"
                  R"({{"port": "{0}", "tag": "1.5s", "value": ...}})",
                  options_.port);
    }
    input.check = [this] { check_on_what_is_sent(); };
    std::istream in{&input};
    JsonLines lines(in);
    const std::optional<std::string> bad_line = send_all(lines);
    try {
      publisher_->flush();
    } catch (const MessageRefused& refused) {
      throw Error("line {}: refused: {}", receipts_.line_of(refused.number), refused.what());
    } catch (const ClientError& error) {
      if (bad_line && *bad_line != error.what()) remark(fmt::format("line {}: {}", lines.line(), *bad_line));
      throw;
    }
    tell_of_drops();
    if (!bad_line && !publisher_->replay_confirmed()) {
      throw Error(
          "session \"{}\" has saved more lines than this input has. New input needs a session of another "
          "name",
          options_.session);
    }
    if (receipts_.passed_over() > 0) {
      remark(fmt::format("session \"{}\" had already saved {} of the lines, so they were not sent again",
                         options_.session, receipts_.passed_over()));
    }
    if (bad_line) throw Error("line {}: {}", lines.line(), *bad_line);
    if (const std::uint64_t dropped = publisher_->dropped())
      throw Unavailable(fmt::format(
          "{} lines were dropped, since they could not be sent within their port's stale_after", dropped));
    if (std::ferror(stdout) != 0) throw Error("every line is saved, but the receipts could not be written");
  }

 private:
  void tell_of_drops() {
    if (publisher_->dropped() > 0) receipts_.print_dropped(publisher_->saved());
  }

  /// The writer may be waiting for a receipt, so a refusal or an outage cannot wait for its next line.
  void check_on_what_is_sent() {
    tell_of_drops();
    if (flushed_.valid() && flushed_.wait_for(Duration{}) != std::future_status::ready) return;
    if (flushed_.valid()) flushed_.get();
    if (sent_ == 0) return;
    flushed_ = std::async(std::launch::async, [this, number = sent_] {
      try {
        publisher_->wait_saved(number);
      } catch (const ReplayIncomplete&) {  // NOLINT(bugprone-empty-catch): the rest may yet come.
      }
    });
  }

  /// Stops at the first line that cannot be sent, and says why. Those before it are still to be saved.
  std::optional<std::string> send_all(JsonLines& lines) {
    try {
      while (std::optional<nlohmann::json> line = lines.next()) {
        config::Envelope envelope{.port = options_.port};
        if (options_.port.empty() && line->contains("sign")) {
          sign(open_sign_line(*line), lines.line());
          continue;
        }
        if (options_.port.empty()) {
          envelope = open_line(std::move(*line));
        } else {
          envelope.value.swap(line);
        }
        send(envelope, lines.line());
      }
    } catch (const Unavailable&) {
      throw;
    } catch (const std::runtime_error& error) {
      return error.what();
    }
    return std::nullopt;
  }

  void send(const config::Envelope& envelope, std::uint64_t line) {
    const RawPort& port = port_named(envelope.port);
    Outgoing message{.tag = envelope.tag, .progress = envelope.progress};
    Bytes payload;
    if (envelope.value) {
      const auto names = dynamic_cast<client::Relay&>(*publisher_).enumerators_of(port);
      payload = module::from_json(*port.schema, *envelope.value, names.get());
      message.payload = payload;
    }
    receipts_.expect(line);
    sent_ = publisher_->send(port, message);
  }

  void take_seat() {
    seat_ = publisher_->take_seat(options_.pool, options_.holder);
    fmt::print("{}\n", json_line(nlohmann::ordered_json{{"seat", seat_->members},
                                                        {"first_tag", tag_json(seat_->first_tag)}}));
    std::fflush(stdout);
  }

  void sign(const SignLine& wanted, std::uint64_t line) {
    const RawPort& port = port_named(wanted.port);
    receipts_.expect(line);
    if (wanted.sign != Sign::on) {
      sent_ = publisher_->sign_off(port, wanted.sign);
      return;
    }
    try {
      receipts_.print_first_tag(line, publisher_->sign_on({&port, 1}));
    } catch (const ReplayIncomplete&) {  // NOLINT(bugprone-empty-catch): its tag was told the first time.
    }
  }

  const RawPort& port_named(const std::string& name) {
    if (const auto known = ports_.find(name); known != ports_.end()) return known->second;
    std::vector<RawPort> found = publisher_->raw_ports(seat_ ? seat_->name_of(name) : name);
    if (found.size() != 1)
      throw Error("{} names {} ports; name one, such as {}", name, found.size(), found.at(0).name);
    return ports_[name] = std::move(found.front());
  }

  const PublishOptions& options_;
  Receipts receipts_;
  Client client_;
  std::unique_ptr<Publisher> publisher_;
  std::unordered_map<std::string, RawPort> ports_;
  std::optional<Seat> seat_;
  std::uint64_t sent_ = 0;
  std::future<void> flushed_;
};

void publish(const PublishOptions& options) {
  WatchfulInput input{options.input};
  begin_on_a_new_line();
  options.spool.empty() ? Publication(options).run(input) : publish_spooled(options, input);
}

}  // namespace

void add_publish(CLI::App& app) {
  const auto options = std::make_shared<PublishOptions>();
  CLI::App& command =
      *app.add_subcommand("publish", "Send JSON lines to ingress ports, and print each one's receipt");
  CLI::Option* const port = command.add_option(
      "port", options->port, "The port that all lines go to; each line is then a bare value");
  command.add_option("--input", options->input, "Read this file instead of standard input")
      ->type_name("FILE");
  command
      .add_option("--session", options->session,
                  "Names this input. Run again under the same name, it passes over the lines that are saved")
      ->type_name("NAME");
  CLI::Option* const pool =
      command
          .add_option("--pool", options->pool,
                      "Take a seat of this pool, whose ports then go by their banks' names")
          ->type_name("POOL");
  pool->needs(
      command.add_option("--holder", options->holder, "Who takes it")->type_name("NAME")->needs(pool));
  CLI::Option* const spool =
      command
          .add_option("--spool", options->spool,
                      "Keep each line in this file until it is saved, through outages and reboots. The spool "
                      "tags the lines, and signs on")
          ->type_name("FILE")
          ->needs(port)
          ->excludes("--session");
  command.add_option("--then", options->then, "Have the spool sign off at the end of the input")
      ->check(CLI::IsMember({"parked", "left"}))
      ->needs(spool);
  command
      .add_option("--keep", options->keep, "How long the spool keeps saved lines, for a restored federation")
      ->type_name("DURATION")
      ->capture_default_str()
      ->needs(spool);
  command.add_option("--discard", options->discard, "Drop this message, which the spool has set aside")
      ->type_name("NUMBER")
      ->needs(spool);
  options->connect.add_to(command, "10s", "Give up after this long without progress");
  command.footer(R"(Without a port, each line names its own:
  {"port": "gate", "value": {"truck": 7}}
  {"port": "meter[2]", "tag": "1.5s", "value": 12}    where the client tags
  {"port": "meter[2]", "progress": "2s"}              nothing more comes before this tag
  {"port": "meter[2]", "end": true}                   nothing more comes at all
  {"port": "meter[2]", "sign": "parked"}              or "left": nothing comes until it signs on
  {"port": "meter[2]", "sign": "on"}                  prints the first tag that it takes

Example: echo '{"truck": 7}' | tagwarden publish gate --cluster cluster.toml

Exit codes: 0 every line is saved; 1 a line is wrong or refused, and those before it are saved;
2 the federation is unavailable, and lines without a receipt may or may not be saved. A spool keeps
those that it has taken, and sends them when it is next run. Lines that are dropped for their
port's stale_after give 2 as well, and their receipts say "saved":false.)");
  set_client_callback(command, [options] { publish(*options); });
}

}  // namespace tw::cli
