#include "cli/simulate.hpp"

#include <sys/socket.h>
#include <unistd.h>

#include <csignal>

#include "base/text.hpp"
#include "cli/connect.hpp"
#include "cli/output.hpp"
#include "cli/planning_options.hpp"
#include "cli/publish_input.hpp"
#include "mcap/writer.hpp"
#include "module/json.hpp"
#include "os/arithmetic.hpp"
#include "simulate/dialogue.hpp"
#include "simulate/sinks.hpp"
#include "simulate/summary.hpp"

namespace tw::cli {
namespace {

struct SimulateOptions {
  PlanningOptions planning;
  std::string length;
  std::string inputs;
  std::vector<std::string> outputs;
  std::vector<std::string> sinks;
  std::filesystem::path mcap;
  bool for_tests = false;
};

std::atomic<bool> simulation_interrupted = false;

class SimulatedRun {
 public:
  SimulatedRun(const SimulateOptions& options, const config::Prepared& prepared, Time end)
      : options_(options),
        end_(end),
        simulation_(prepared.federation, prepared.catalog, prepared.plan, end),
        sinks_(simulation_, prepared.catalog) {
    for (const simulate::Names::Port& port : names_.ports(options.outputs)) {
      simulation_.watch(port.channel);
      outputs_.emplace(port.channel, port);
    }
    if (!options.inputs.empty()) input_.emplace(options.inputs == "-" ? "" : options.inputs);
    if (!options.mcap.empty()) mcap_.emplace(options.mcap);
    for (const std::string& pattern : options.sinks) {
      for (const protocol::FederateEntry& sink : names_.federates(pattern)) sinks_.open(sink.federate);
      simulation_.on_delivery = [this](const history::Effect& effect) { sinks_.deliver(effect); };
    }
    for (const abi::TypeInfo& type : simulation_.spec().types) {
      if (type.kind == abi::Kind::ingress && prepared.catalog.find(type.name) != nullptr)
        remark(fmt::format("the driver {} does not run, so its ports get only --inputs", type.name));
    }
    simulation_.on_message = [this](const history::Emit& message) { write(message); };
    simulation_.on_progress = [this] { show_progress(); };
  }

  /// Returns false if some federate still waits.
  bool run() {
    bool is_whole = false;
    try {
      if (input_) feed();
      is_whole = simulation_.finish();
    } catch (const Error&) {
      close_output();  // What led up to the failure is worth seeing.
      throw;
    }
    close_output();
    if (simulation_.state().stop_requested) remark("a federate requested a stop");
    remark(fmt::format("simulated {}", figures(simulation_.state().stop.value().time)));
    for (const std::string& line : simulate::late_inputs(simulation_)) remark(line);
    if (!is_whole) remark(simulate::describe_waits(simulation_));
    return is_whole;
  }

 private:
  using Clock = std::chrono::steady_clock;

  void feed() {
    input_->check = [this] { show_progress(); };
    std::istream in{&*input_};
    JsonLines lines{in};
    simulate::Feeder feeder{simulation_, names_};
    const auto naming_the_line = [&](const auto& work) {
      try {
        return work();
      } catch (const Error& error) {
        throw Error("{}: line {}: {}", options_.inputs, lines.line(), error.what());
      }
    };
    while (std::optional<nlohmann::json> line = naming_the_line([&] { return lines.next(); })) {
      const simulate::Arrival arrival =
          naming_the_line([&] { return simulate::read_arrival(std::move(*line)); });
      if (!simulation_.advance_to(naming_the_line([&] { return feeder.time_of(arrival); })))
        return remark(fmt::format("line {} arrives after the end, so the rest is not read", lines.line()));
      naming_the_line([&] { feeder.take(arrival); });
    }
  }

  void write(const history::Emit& message) {
    const simulate::Names::Port& port = outputs_.at(message.channel);
    const nlohmann::json value = module::to_json(port.type->schema, message.payload,
                                                 {.has_nulls = !mcap_, .fields = &port.type->enumerators});
    if (mcap_)
      return mcap_->add("/" + port.name, message.tag.time,
                        {{"tag", tag_json(message.tag)}, {"value", value}});
    const std::string id =
        fmt::format("{}@{}+{}", port.name, message.tag.time.count(), message.tag.microstep);
    fmt::print("{{\"id\":{},\"port\":{},\"tag\":{},\"value\":{}}}\n", json_line(nlohmann::json(id)),
               json_line(nlohmann::json(port.name)), json_line(tag_json(message.tag)), json_line(value));
  }

  void close_output() { mcap_ ? mcap_->finish() : flush_output(); }

  void show_progress() {
    const Time reached = std::clamp(simulation_.engine().now(), Time{}, end_);
    if (simulation_interrupted) throw Error("interrupted at {}", to_text(reached));
    if (Clock::now() < shown_ + between_progress_) return;
    shown_ = Clock::now();
    flush_output();
    remark(fmt::format("{}%: {}", reached / std::max(end_ / 100, Duration{1}),
                       figures(std::chrono::floor<std::chrono::milliseconds>(reached))));
  }

  [[nodiscard]] std::string figures(Time reached) const {
    const double seconds = std::chrono::duration<double>(Clock::now() - began_).count();
    const std::uint64_t messages = simulate::messages_so_far(simulation_);
    const order::Engine& engine = simulation_.engine();
    return fmt::format("{} in {:.1f} s: {} steps, {} messages ({:.0f} a second), {} timeouts, {} tardy",
                       to_text(reached), seconds, engine.activity(), messages,
                       static_cast<double>(messages) / seconds, engine.mishaps().timeouts,
                       engine.mishaps().tardy);
  }

  const SimulateOptions& options_;
  const Time end_;
  simulate::Simulation simulation_;
  simulate::Names names_{simulation_.plan()};
  simulate::Sinks sinks_;
  std::map<Channel, simulate::Names::Port> outputs_;
  std::optional<WatchfulInput> input_;
  std::optional<mcap::Writer> mcap_;
  const std::chrono::seconds between_progress_{::isatty(STDERR_FILENO) == 1 ? 2 : 10};
  const Clock::time_point began_ = Clock::now();
  Clock::time_point shown_ = began_;
};

/// On the socket that is the standard input, since federates may print.
void answer_the_test(std::string text) {
  std::ranges::replace(text, '\0', ' ');
  for (std::string_view rest{text.c_str(), text.size() + 1}; !rest.empty();) {
    const ssize_t sent = ::send(STDIN_FILENO, rest.data(), rest.size(), MSG_NOSIGNAL);
    if (sent < 0 && errno != EINTR) throw Error("the test cannot be answered: {}", std::strerror(errno));
    rest.remove_prefix(std::max<ssize_t>(sent, 0));
  }
}

void serve_a_test(const SimulateOptions& options) try {
  const config::Prepared prepared = config::prepare(options.planning.file, cluster_of(options.planning));
  simulate::Simulation simulation{prepared.federation, prepared.catalog, prepared.plan,
                                  simulate::Simulation::latest_end};
  simulate::Dialogue dialogue{simulation, options.outputs};
  WatchfulInput input{""};
  std::istream in{&input};
  JsonLines requests{in};
  answer_the_test("ok\n");
  while (std::optional<nlohmann::json> request = requests.next()) {
    std::string text = "ok\n";
    try {
      for (const std::string& line : dialogue.answer(std::move(*request))) text += line + '\n';
    } catch (const std::exception& error) {
      text = fmt::format("error\n{}", error.what());
    }
    answer_the_test(std::move(text));
  }
} catch (const Error& error) {
  answer_the_test(fmt::format("error\n{}", error.what()));
}

void run_simulation(const SimulateOptions& options) {
  os::use_plain_math();
  if (options.for_tests) return serve_a_test(options);
  if (options.length.empty()) throw Error("--for is required");
  const Time end = parse_duration(options.length);
  if (end < Time{} || end > simulate::Simulation::latest_end)
    throw Error("--for must be finite and not negative");
  const config::Prepared prepared = config::prepare(options.planning.file, cluster_of(options.planning));
  SimulatedRun run{options, prepared, end};
  for (const int signal : {SIGINT, SIGTERM}) {
    std::signal(signal, [](int caught) {
      simulation_interrupted = true;
      std::signal(caught, SIG_DFL);
    });
  }
  if (!run.run()) throw CLI::RuntimeError(exit_unavailable);
}

}  // namespace

void add_simulate(CLI::App& app) {
  const auto options = std::make_shared<SimulateOptions>();
  CLI::App& command = *app.add_subcommand(
      "simulate", "Run a federation in this process, on logical time and as fast as it can");
  add_file_options(command, options->planning);
  command.add_option("--for", options->length, "Run through this tag")->type_name("DURATION");
  command.add_flag("--for-tests", options->for_tests)->group("");  // Hidden. See simulate/dialogue.hpp.
  command
      .add_option("--inputs", options->inputs, "Feed the ports from these JSON lines; - is standard input")
      ->type_name("FILE");
  CLI::Option* const outputs =
      command
          .add_option("--tail", options->outputs,
                      "Print these outputs, such as 'guard[0..9].brake'; may be repeated")
          ->type_name("PORTS")
          ->allow_extra_args(false);
  command.add_option("--mcap", options->mcap, "Write them to this MCAP file instead")
      ->type_name("FILE")
      ->needs(outputs);
  command
      .add_option("--open", options->sinks, "Open these sinks, which then act on the world; may be repeated")
      ->type_name("SINKS")
      ->allow_extra_args(false);
  command.footer(R"(The lines are those of `publish`, in the order of their arrival:
  {"port": "meter[2]", "tag": "1.5s", "value": 12}                arrives at its tag
  {"port": "meter[3]", "tag": "1.5s", "value": 9, "at": "1.6s"}   arrives late
  {"port": "gate", "value": {"truck": 7}, "at": "2s"}             is stamped then
  {"pool": "near[0]", "holder": "AGV-7", "sign": "on"}            takes a seat, with the line before
  {"pool": "near[0]", "holder": "AGV-7", "port": "pose", ...}     goes to a port of that seat

Example: tagwarden simulate port.toml --for 24h --inputs monday.jsonl --tail ledger.statement

Exit codes: 0 every federate reached the end; 1 a line is wrong, a federate failed, or another error;
2 a federate still waits for a silent port.)");
  command.callback([options] { run_simulation(*options); });
}

}  // namespace tw::cli
