#include "operate/rolling_restart.hpp"

#include <fmt/core.h>

#include <thread>

#include "base/error.hpp"
#include "operate/text.hpp"

namespace tw::operate {
namespace {

/// Looks at the whole federation until it has been in order for `calm`. Returns whether it was; if not, the
/// result says why.
bool is_unharmed(client::Operator& federation, const RestartOptions& options, Duration calm,
                 RestartResult& result) {
  using Clock = std::chrono::steady_clock;
  const auto began = Clock::now();
  bool told = !options.progress;
  for (auto troubled_at = began;; std::this_thread::sleep_for(std::chrono::milliseconds{100})) {
    const auto now = Clock::now();
    Objections objections = options.find_harm(federation.survey());
    if (objections.lasting.empty() && objections.passing.empty()) {
      if (now - troubled_at >= calm) return true;
      continue;
    }
    troubled_at = Clock::now();
    if (objections.lasting.empty() && now - began < options.limit) {
      if (now - began > std::chrono::seconds{2} && !std::exchange(told, true))
        options.progress("waiting, since " + objections.passing.front());
      continue;
    }
    result.obstacles = std::move(objections.lasting.empty() ? objections.passing : objections.lasting);
    result.harmed = true;
    return false;
  }
}

/// Shards without deadlines are slow to go home. Returns whether all have; if not, the result says why.
bool are_shards_home(client::Operator& federation, const RestartOptions& options, RestartResult& result) {
  constexpr std::chrono::seconds before_a_handback{5};
  for (const RestartResult::Restarted& each : result.restarted) {
    Neighbourhood around{federation, each.node, options.progress};
    if (around.look().drained) continue;
    std::vector<std::string> obstacles =
        around.await_handback(later_by(options.limit, before_a_handback), true);
    if (obstacles.empty()) continue;
    result.stopped_at = each.node;
    // Any harm is likely to be the cause.
    if (is_unharmed(federation, options, {}, result)) result.obstacles = std::move(obstacles);
    return false;
  }
  return true;
}

/// One node's turn. It fills in the result's obstacles if it cannot finish.
class Turn {
 public:
  Turn(client::Operator& federation, Neighbourhood& around, const RestartOptions& options,
       RestartResult& result)
      : federation_(federation), around_(around), options_(options), result_(result) {}

  void take() {
    if (blocked(around_.await_safety(options_.limit))) return;
    const client::NodeState before = around_.node();
    if (before.failure && !options_.restarter) {
      result_.obstacles = {fmt::format("it is unreachable ({})", *before.failure)};
      return;
    }
    if (!before.failure && !before.drained) {
      around_.set_drained(true);
      result_.left_drained = true;
    }
    // Safety is judged again last, since an heir may die of its new work.
    if (blocked(around_.await_handover(options_.limit)) ||
        blocked(around_.watch_for_overload(options_.trial)) || is_harmed() ||
        blocked(around_.await_handover(options_.limit)) || blocked(move_devices(before)))
      return undrain();
    if (!restart(before) || blocked(around_.await_return(before.process, options_.limit))) return;
    // One that an operator had drained stays so.
    if (!result_.left_drained && around_.node().drained) return;
    undrain();
    blocked(around_.await_handback(options_.limit, false));
  }

 private:
  bool blocked(std::vector<std::string> obstacles) {
    result_.obstacles = std::move(obstacles);
    return !result_.obstacles.empty();
  }

  // A device runs new code as soon as its node is back, so each node's trial is also that of the one before.
  bool is_harmed() { return !result_.restarted.empty() && !is_unharmed(federation_, options_, {}, result_); }

  /// Returns why they cannot move. Those of a node that is down stay as they are.
  std::vector<std::string> move_devices(const client::NodeState& node) {
    try {
      if (!node.failure && !options_.confirmed.empty())
        federation_.move_devices(node.entry, options_.confirmed);
      return {};
    } catch (const ClientError& error) {
      return {error.what()};
    }
  }

  void undrain() {
    if (result_.left_drained) around_.set_drained(false);
    result_.left_drained = false;
  }

  bool restart(const client::NodeState& before) {
    if (!options_.restarter) {
      try {
        around_.restart(before.process, options_.installed);
      } catch (const Unavailable&) {  // NOLINT(bugprone-empty-catch): it may leave before its answer does.
      }
      return true;
    }
    try {
      options_.restarter(before.entry);
      return true;
    } catch (const Error& error) {
      result_.obstacles = {error.what()};
      result_.command_failed = true;
    }
    if (!around_.look().failure && around_.node().process == before.process) undrain();
    return false;
  }

  client::Operator& federation_;
  Neighbourhood& around_;
  const RestartOptions& options_;
  RestartResult& result_;
};

}  // namespace

Duration long_enough_to_starve(const client::Survey& survey, Duration trial, Duration limit) {
  constexpr std::chrono::milliseconds slack{500};
  for (const client::ShardState& shard : survey.shards) {
    for (const client::CopyState& copy : shard.copies) {
      if (!copy.status || copy.status->standing.starvation_shows_in == Duration{}) continue;
      trial = std::max(trial, std::min(later_by(copy.status->standing.starvation_shows_in, slack), limit));
    }
  }
  return trial;
}

RestartResult rolling_restart(client::Operator& federation, const RestartOptions& options) {
  std::vector<std::string> names = options.nodes;
  if (names.empty()) {
    for (const client::NodeState& node : federation.outline().nodes) {
      if (!node.entry.retired) names.push_back(node.entry.name);
    }
  }
  for (const std::string& name : names) {
    std::vector<std::string> outages = Neighbourhood{federation, name, {}}.outages();
    if (!outages.empty() && !options.allow_outage)
      return {.stopped_at = name, .obstacles = std::move(outages), .needs_outage = true};
  }
  const Progress say = options.progress ? options.progress : [](const std::string&) {};
  RestartResult result;
  for (const std::string& name : names) {
    const std::string label = fmt::format("[{}/{}] {}", result.restarted.size() + 1, names.size(), name);
    say(label + ": draining and restarting");
    const auto began = std::chrono::steady_clock::now();
    Neighbourhood around{federation, name, say};
    try {
      Turn{federation, around, options, result}.take();
    } catch (const Unavailable& error) {
      result.obstacles.emplace_back(error.what());
    }
    if (!result.obstacles.empty()) {
      result.stopped_at = name;
      return result;
    }
    result.restarted.push_back({name, std::chrono::steady_clock::now() - began});
    say(fmt::format("{}: back after {}", label, rough(result.restarted.back().took)));
    if (!is_unharmed(federation, options, {}, result)) {
      result.stopped_at = name;
      return result;
    }
  }
  if (are_shards_home(federation, options, result) &&
      !is_unharmed(federation, options,
                   long_enough_to_starve(federation.survey(), options.trial, options.limit), result))
    result.stopped_at = names.back();
  std::map<std::string, std::vector<protocol::HostModule>> hosts;
  for (const client::NodeState& node : federation.outline().nodes) {
    if (std::ranges::count(names, node.entry.name) == 0) continue;
    if (const auto file = federation.download(node.entry, std::string{protocol::host_modules_download}))
      hosts[node.entry.name] = from_bytes<std::vector<protocol::HostModule>>(*file);
  }
  if (std::ranges::all_of(hosts, [](const auto& host) { return host.second.empty(); })) return result;
  std::vector<TypeCode> in_force = options.confirmed;
  for (const TypeCode& first : federation.fetch_plan().first_modules) {
    if (module_of(in_force, first.type) == unknown_code) in_force.push_back(first);
  }
  for (const std::string& line : describe_unused_modules(hosts, in_force)) say(line);
  return result;
}

}  // namespace tw::operate
