#include "cli/apply.hpp"

#include <fmt/format.h>

#include <random>
#include <thread>

#include "apply/billing.hpp"
#include "apply/lockouts.hpp"
#include "apply/shipping.hpp"
#include "apply/spares.hpp"
#include "apply/stopped_change.hpp"
#include "apply/subscribers.hpp"
#include "apply/survey_watch.hpp"
#include "base/error.hpp"
#include "base/text.hpp"
#include "change/change.hpp"
#include "change/misfits.hpp"
#include "change/successor.hpp"
#include "cli/apply_nodes.hpp"
#include "cli/drop_options.hpp"
#include "cli/running_leaders.hpp"
#include "config/load.hpp"
#include "folder/packed_file.hpp"
#include "health/modules.hpp"
#include "model/name_table.hpp"
#include "module/load.hpp"
#include "order/binding.hpp"
#include "os/system_clock.hpp"

namespace tw::cli {
namespace {

/// What the file asks for, and what came of it.
struct Application {
  std::vector<apply::Difference> differences;
  std::vector<std::string> obstacles;  // If there are any, nothing was tried.
  apply::Outcome outcome;
  bool dry_run = false;
  std::optional<change::Review> review;  // Of a change that takes a stop. Until it is made, as foreseen.
  std::string of_nodes{};                // What came of the cluster file, unless all its copies have moved.
  bool has_put_spares_in_use = false;
  std::vector<std::string> late_nodes{};  // After a stop, they are not back yet.

  void take_nodes(const apply::Outcome& made) {
    if (made.kind == apply::Outcome::Kind::in_force) return;
    outcome.kind = made.kind;
    outcome.reason = made.reason;
    std::ranges::copy(made.behind, std::back_inserter(outcome.behind));
    of_nodes = describe_node_outcome(made);
  }

  [[nodiscard]] std::string_view result() const {
    constexpr std::array kinds{"in force", "decided",   "refused",    "unavailable",
                               "unknown",  "went back", "not running"};
    if (!obstacles.empty()) return "refused";
    return dry_run ? "dry run" : kinds.at(static_cast<std::size_t>(outcome.kind));
  }
  [[nodiscard]] bool succeeded() const {
    return obstacles.empty() && outcome.kind == apply::Outcome::Kind::in_force;
  }
};

void print_application_json(const Application& application) {
  using Json = nlohmann::ordered_json;
  const apply::Outcome& outcome = application.outcome;
  Json result{{"result", application.result()},
              {"version", outcome.version},
              {"from", outcome.from ? tag_json(Tag{*outcome.from}) : Json()},
              {"shards_behind", outcome.behind},
              {"obstacles", outcome.reason.empty() ? application.obstacles : std::vector{outcome.reason}},
              {"edits", Json::array()}};
  for (const apply::Difference& each : application.differences) {
    result["edits"].push_back({{"name", each.name},
                               {"setting", each.setting},
                               {"before", each.before},
                               {"after", each.after},
                               {"at_common_tag", each.at_common_tag}});
  }
  if (application.review) {
    result["change"] = change::to_json(*application.review);
    result["nodes_behind"] = application.late_nodes;
  }
  fmt::print("{}\n", json_line(result));
}

const char* why_back(const apply::Outcome& outcome) {
  return outcome.did_harm ? "did harm" : "could not be confirmed";
}

std::string closing_line(const Application& application) {
  using Kind = apply::Outcome::Kind;
  const apply::Outcome& outcome = application.outcome;
  const std::string from = outcome.from ? fmt::format(". The common tag is {}", to_text(*outcome.from)) : "";
  if (!application.late_nodes.empty() && outcome.kind == Kind::in_force)
    return fmt::format("Generation {} is running without {}, which will take it up without another apply",
                       application.review->generation, fmt::join(application.late_nodes, ", "));
  if (application.review && outcome.kind == Kind::in_force)
    return application.dry_run ? "This was a dry run"
                               : fmt::format("Generation {} is running", application.review->generation);
  if (application.review && outcome.kind == Kind::decided)
    return "The change is made, but not every shard runs yet";
  if (application.dry_run)
    return fmt::format("This was a dry run. Version {} stays in force", outcome.version);
  if (!application.of_nodes.empty()) return application.of_nodes;
  switch (outcome.kind) {
    case Kind::in_force:
      return fmt::format("Version {} of the settings is in force{}", outcome.version, from);
    case Kind::decided:
      return fmt::format(
          "Version {} of the settings is decided{}. It has yet to reach shard {}, which will take it up "
          "without "
          "another apply",
          outcome.version, from, fmt::join(outcome.behind, ", "));
    case Kind::unknown:
      return fmt::format("It is not known whether this was decided: {}. Apply the file again",
                         outcome.reason);
    case Kind::went_back:
      return fmt::format(
          "The new code {}, so the earlier code and params are back{}, as version {}: {}", why_back(outcome),
          outcome.behind.empty()
              ? ""
              : fmt::format(" in all but shard {}, which will follow", fmt::join(outcome.behind, ", ")),
          outcome.version, outcome.reason);
    case Kind::not_running:
      return fmt::format(
          "Version {} is in force{}, and nothing goes back by itself, but {}. Correct this release and run "
          "`tagwarden mend`, as `tagwarden status` says",
          outcome.version, from, outcome.reason);
    default:
      return fmt::format(
          "{} was changed: {}",
          application.has_put_spares_in_use ? "Spares were put in use, but nothing else" : "Nothing",
          outcome.reason);
  }
}

void print_application(const std::string& file, const Application& application) {
  if (!application.obstacles.empty()) {
    fmt::print("{} is refused, and nothing was changed:\n", file);
    return print_reasons(application.obstacles);
  }
  if (application.review)
    return fmt::print("{}{}.\n",
                      application.review->edits.empty() ? "" : change::to_text(*application.review),
                      closing_line(application));
  fmt::print("{} {}\n", file, application.differences.empty() ? "changes no setting." : "changes:");
  print_reasons(apply::summarize(application.differences));
  fmt::print("{}.\n", closing_line(application));
}

std::vector<std::string> with_way_out(std::vector<std::string> misfits) {
  if (!misfits.empty()) {
    misfits.insert(
        misfits.begin(),
        "The edits below are not live. Undo them, or give --stop, which stops the federation for a moment.");
  }
  return misfits;
}

std::optional<std::string> find_other_time_limit(const Plan& stored, const Federation& federation) {
  for (FederateId id = 0; id < std::min(stored.placements.size(), federation.federates.size()); ++id) {
    const FederateSpec& planned =
        stored.shards[stored.placements[id].shard].federates[stored.placements[id].federate];
    const FederateDecl& wanted = federation.federates[id];
    if (planned.name != wanted.name || planned.time_limit == wanted.time_limit_or_default()) continue;
    return wanted.name;
  }
  return std::nullopt;
}

void list_modules(const apply::Edit& edit, const abi::Catalog& catalog,
                  std::vector<apply::Difference>& differences) {
  std::map<CodeId, std::string> files;
  for (const auto& type : catalog.types)
    files[module::source_of(*type)->id] = module::source_of(*type)->main().filename();
  for (const auto& [before, after] : edit.replacements())
    differences.push_back({files.at(after), "code", code_name(before), code_name(after)});
}

/// Returns the objections to them.
std::vector<std::string> claim_names(const Plan& stored, std::span<const TypeFacts> migrated,
                                     const abi::Catalog& catalog, apply::Coordinator& coordinator) {
  std::map<std::string, TypeFacts> used;
  for (const ShardSpec& shard : stored.shards) {
    for (const abi::TypeInfo& planned : shard.types) {
      if (const abi::Type* type = catalog.find(planned.name))
        used.try_emplace(planned.name, TypeFacts{planned.name, facts_of(*type)});
    }
  }
  const auto all = std::views::values(used);
  const std::vector<TypeFacts> code{all.begin(), all.end()};
  NameTable table{stored};
  table.add(coordinator.claims());
  table.add(migrated);
  coordinator.claim({table.lacking(code)});
  return table.objections(code);
}

/// The nodes whose drivers or devices have other code.
std::set<std::string> nodes_with_outdated_devices(const client::Survey& survey, const apply::Code& wanted) {
  std::set<std::string> nodes;
  for (const health::DeviceBehind& device : health::devices_behind(survey, wanted.modules))
    nodes.insert(survey.nodes[device.node].entry.name);
  return nodes;
}

/// A device that awaits its restart will change later, and so apart from any billing that changes now. One
/// whose node does not answer may be such a device.
std::optional<std::string> find_split_by_restart(const Plan& stored, std::vector<FederateId> altered,
                                                 const client::Survey& survey, const apply::Code& wanted) {
  std::vector<FederateId> unknown;
  for (const ShardSpec& shard : stored.shards) {
    for (const FederateSpec& federate : shard.federates) {
      const std::string& type = shard.types[federate.type].name;
      const CodeId module = module_of(wanted.modules, type);
      if (order::has_schedule(shard, federate) || module == unknown_code) continue;
      const auto& status = survey.shards.at(shard.id).copies.front().status;
      const CodeId runs = status ? module_of(status->code.devices, type) : unknown_code;
      if (runs != module) (runs == unknown_code ? unknown : altered).push_back(federate.id);
    }
  }
  if (apply::find_split(stored, altered)) {
    return "this alters billing, and a driver or device that is wired to it still runs the code from before "
           "an "
           "earlier apply. Run `tagwarden restart` first";
  }
  std::ranges::copy(unknown, std::back_inserter(altered));
  if (!apply::find_split(stored, altered)) return std::nullopt;
  return "this alters billing, and a driver or device that is wired to it is on a node that does not answer, "
         "so "
         "its code is not known. Bring that node back first; `tagwarden status` names it";
}

/// The new ones, and any that a node could not fetch by itself.
std::set<CodeId> modules_to_ship(const apply::Edit& edit, const client::Survey& survey) {
  const auto fresh = std::views::values(edit.replacements());
  std::set<CodeId> modules{fresh.begin(), fresh.end()};
  for (const auto& [module, use] : health::modules_in_use(survey)) {
    if (!use.lacking_on.empty()) modules.insert(module);
  }
  return modules;
}

void begin_spares_after_code(const Plan& stored, const Plan& wanted, const std::vector<TypeCode>& first,
                             apply::Coordinator& coordinator, std::uint64_t author, apply::Outcome& outcome) {
  using Kind = apply::Outcome::Kind;
  std::string reason = "the shard that decides settings fell silent";
  if (const std::optional<apply::InForce> in_force = coordinator.read_in_force(first)) {
    const apply::Outcome begun =
        in_force->edition.version == outcome.version
            ? apply::SpareEdit{stored, *in_force, wanted}.make(coordinator, author)
            : apply::Outcome{Kind::refused, "another apply has come in between", in_force->edition.version};
    outcome.version = begun.version;
    if (begun.kind == Kind::in_force) return;
    reason = begun.reason;
  }
  outcome.kind = Kind::unknown;
  outcome.reason = "the new code is in force, but putting the spares in use failed: " + reason;
}

/// Returns the nodes that do not run the new plan yet, or nothing if a shard does not.
std::optional<std::vector<std::string>> await_start(const ConnectOptions& connect) {
  using Clock = std::chrono::steady_clock;
  std::optional<std::vector<std::string>> late;
  for (auto end = Clock::now() + std::max<Duration>(connect.timeout(), std::chrono::minutes{1});
       Clock::now() < end; std::this_thread::sleep_for(std::chrono::milliseconds{100})) {
    try {
      client::Operator federation = connect.as_operator();
      federation.pass_over_absent_nodes();
      const client::Survey survey = federation.survey();
      if (!std::ranges::all_of(survey.shards, &client::ShardState::leader)) continue;
      if (!late)
        end = std::min(end, Clock::now() + std::min<Duration>(connect.timeout(), std::chrono::minutes{1}));
      late.emplace();
      for (const client::NodeState& node : survey.nodes) {
        if (node.failure && !node.is_gone) late->push_back(node.entry.name);
      }
      if (late->empty()) break;
    } catch (const ClientError&) {
      continue;  // It may have asked a node that is still in the earlier generation.
    }
  }
  return late;
}

Application apply_with_stop(const ApplyOptions& options, const Plan& stored,
                            std::span<const TypeFacts> claims, client::Operator& federation,
                            const client::Survey& survey) {
  Cluster cluster = stored.cluster_as_given().without_retired();
  for (const client::NodeState& node : survey.nodes) {
    const NodeId id = cluster.find(node.entry.name);
    if (id == none) continue;
    cluster.nodes[id].host = node.entry.host;
    cluster.nodes[id].port = node.entry.port;
  }
  const config::Prepared after = change::prepare_successor(stored, options.file, cluster);
  const apply::Nodes nodes{survey, options.connect.identity(), options.connect.timeout()};
  apply::StoppedChange change{survey, nodes, after, options.drops};
  Application application{.dry_run = options.dry_run, .review = change.foresee()};
  application.obstacles = application.review->refusals();
  if (std::vector<std::string> lockouts = apply::find_lockouts(stored, claims, after.plan, federation);
      options.may_lock_out) {
    std::ranges::for_each(lockouts, remark);
  } else if (!lockouts.empty()) {
    lockouts.emplace_back(
        "Keep the type, and add only optional fields at its end. Or give --lock-out, and rebuild those "
        "clients");
    std::ranges::move(lockouts, std::back_inserter(application.obstacles));
  }
  if (!application.obstacles.empty() || options.dry_run) return application;
  application.outcome = change.make(
      {.timeout = options.connect.timeout(), .progress = remark, .identity = options.connect.identity()},
      *application.review);
  apply::Outcome::Kind& kind = application.outcome.kind;
  if (kind != apply::Outcome::Kind::in_force && kind != apply::Outcome::Kind::refused) return application;
  const std::optional<std::vector<std::string>> late = await_start(options.connect);
  if (!late && kind == apply::Outcome::Kind::in_force) kind = apply::Outcome::Kind::decided;
  if (late) application.late_nodes = *late;
  return application;
}

Application apply_file(const ApplyOptions& options) {
  client::Operator federation = options.connect.as_operator();
  federation.pass_over_absent_nodes();
  const protocol::StoredPlan fetched = federation.fetch_plan();
  const auto stored = folder::unpack<Plan>(fetched.file, fetched.fingerprint, "the running plan");
  RunningLeaders leaders{federation};
  apply::Coordinator coordinator{stored, leaders, options.connect.timeout()};
  // Before the file is read, so that an apply which ends meanwhile counts as one at the same time.
  const std::optional<apply::InForce> in_force = coordinator.read_in_force(fetched.first_modules);
  if (!in_force) throw Unavailable("the shard that decides settings has no leader within reach");

  config::LoadedFederation loaded = config::load_federation(options.file, stored.cluster, &stored);
  if (!loaded.federation)
    throw Error("the federation file is refused:\n{}", config::describe(loaded.problems));
  const std::optional<std::string> limited = find_other_time_limit(stored, *loaded.federation);
  std::optional<NodeChange> nodes;
  Cluster filed;
  if (const std::string& cluster = options.connect.cluster_file(); !cluster.empty()) {
    filed = config::read_cluster(cluster);
    nodes.emplace(federation, coordinator, stored, *loaded.federation, filed);
  }
  change::Fit fit = change::fit_of(stored, std::move(*loaded.federation));
  fmt::print(stderr, "{}{}", config::describe(loaded.problems), config::describe(fit.warnings));
  const client::Survey survey = federation.survey();
  remark_on_other_addresses(filed, survey);
  const apply::Code wanted = apply::code_of(loaded.catalog);
  const std::set<std::string> outdated = nodes_with_outdated_devices(survey, wanted);
  if (limited) fit.fixed_misfits.push_back(*limited + " has a change in its time_limit");
  const std::size_t of_the_federation = fit.fixed_misfits.size();
  if (nodes) std::ranges::copy(nodes->edit().obstacles(), std::back_inserter(fit.fixed_misfits));
  const bool edits_nodes = nodes && !nodes->edit().differences().empty();
  const auto with_stop = [&] {
    if (edits_nodes)
      return Application{.obstacles = {"Nodes are not added or retired in a stop. Apply the cluster file "
                                       "with the earlier federation file first."}};
    return apply_with_stop(options, change::with_nodes_in_force(stored, nodes_in_force(coordinator)),
                           coordinator.claims(), federation, survey);
  };
  if (fit.fixed_misfits.size() > of_the_federation) {
    fit.fixed_misfits.emplace_back(
        "Such an edit of the cluster file takes `tagwarden stop` and `tagwarden change`.");
  } else if (options.may_stop && (of_the_federation > 0 || !outdated.empty())) {
    return with_stop();
  }

  Application application{.obstacles = with_way_out(std::move(fit.fixed_misfits)),
                          .outcome = {.version = in_force->edition.version},
                          .dry_run = options.dry_run};
  if (!application.obstacles.empty()) return application;
  const apply::Edit edit{stored, *in_force, fit.plan, wanted};
  application.differences = edit.differences();
  if (nodes) std::ranges::copy(nodes->edit().differences(), std::back_inserter(application.differences));
  application.obstacles = apply::try_params(edit, fit.plan, loaded.catalog);
  apply::SpareEdit spares{stored, *in_force, fit.plan};
  if (options.may_stop && !spares.obstacles().empty()) return with_stop();
  std::ranges::copy(spares.obstacles(), std::back_inserter(application.obstacles));
  list_modules(edit, loaded.catalog, application.differences);
  std::ranges::move(
      apply::find_unfit_states(edit, stored, *in_force, loaded.catalog, options.trial > Duration{}),
      std::back_inserter(application.obstacles));
  const std::optional<Plan> before_spares = spares.settings_before_them(edit.with_new_code());
  std::optional<std::string> objection = apply::find_split(stored, edit.altered());
  if (!objection) objection = find_split_by_restart(stored, edit.altered(), survey, wanted);
  if (!objection)
    objection = apply::objection_to_subscribers(stored, in_force->edition, fit.plan, options.drops.messages);
  if (!objection && before_spares) objection = spares.objection_to_waiting(edit.with_new_code());
  if (!objection && !options.drops.backlog.empty())
    objection =
        "--apply-to-backlog is for a stop. To give other code to a federate that is stuck, use `tagwarden "
        "mend`";
  if (objection && options.may_stop) return with_stop();
  if (objection) application.obstacles.push_back(std::move(*objection));
  if (application.obstacles.empty() && !edit.replacements().empty()) {
    application.obstacles = claim_names(stored, fetched.names, loaded.catalog, coordinator);
    if (options.may_stop && !application.obstacles.empty()) return with_stop();
  }
  if (application.obstacles.empty() && !outdated.empty()) {
    remark(fmt::format(
        "Drivers, and sinks with a command_period, keep their code on {} until `tagwarden restart`. --stop "
        "gives them the new code too",
        fmt::join(outdated, ", ")));
  }
  if (!application.obstacles.empty() || options.dry_run) return application;
  const apply::Nodes reached{survey, options.connect.identity(), options.connect.timeout()};
  application.obstacles = reached.ship(loaded.catalog, modules_to_ship(edit, survey));
  if (!application.obstacles.empty()) return application;
  std::random_device random;
  const std::uint64_t author = std::uniform_int_distribution<std::uint64_t>{1}(random);
  if (!before_spares) application.outcome = spares.make(coordinator, author);
  application.has_put_spares_in_use = spares.in_force().edition.version != in_force->edition.version;
  if (!application.succeeded()) return application;
  apply::SurveyWatch watch{federation, stored, survey, options.trial, remark};
  application.outcome =
      apply::deploy(stored, {stored, spares.in_force(), before_spares ? *before_spares : fit.plan, wanted},
                    coordinator, watch, author);
  if (before_spares && application.outcome.is_decided())
    begin_spares_after_code(stored, fit.plan, fetched.first_modules, coordinator, author,
                            application.outcome);
  // With no edit at all, it waits for the moves of the last one. An edit of settings only tells of them.
  const bool awaits_moves = edits_nodes || application.differences.empty();
  if (nodes && application.outcome.is_decided())
    application.take_nodes(nodes->make(awaits_moves ? options.connect.timeout() : Duration::min()));
  return application;
}

}  // namespace

bool apply_and_print(const ApplyOptions& options) {
  const Application application = apply_file(options);
  options.json ? print_application_json(application) : print_application(options.file, application);
  return application.succeeded();
}

void add_apply(CLI::App& app) {
  const auto options = std::make_shared<ApplyOptions>();
  CLI::App& command = *app.add_subcommand(
      "apply", "Put a file's settings and code, and the cluster file's nodes, in force with no stop");
  command.add_option("federation", options->file, "The edited federation file")
      ->required()
      ->type_name("FILE");
  command.add_flag("--dry-run", options->dry_run, "Check the file and list what it would change");
  command.add_flag("--stop", options->may_stop,
                   "If an edit is not live, have the nodes stop, change and start again");
  command.add_flag("--lock-out", options->may_lock_out,
                   "With --stop: give a port another type, though its clients are then refused");
  add_drop_options(command, options->drops);
  command.add_flag("--json", options->json, "Print the result as JSON");
  command
      .add_option(
          "--apply-to-backlog", options->drops.backlog,
          "With --stop: these federates do their work from before the stop with the file's params and "
          "code. May be repeated")
      ->type_name("PATTERN")
      ->allow_extra_args(false);
  add_duration(command, "--trial", options->trial,
               "How long new code must do no harm, in a few members and then in all outside billing");
  options->connect.add_to(command, "10s", "How long to wait for each answer");
  command.footer(
      "Without --stop nothing stops, and clients carry on. New code is tried outside billing, and\n"
      "goes back by itself if it does harm there.\n\n"
      "Example: tagwarden apply federation.toml --cluster cluster.toml\n\n"
      "Exit codes: 0 the settings are in force, or a dry run found no obstacle; 1 the file has problems; 2 "
      "the "
      "edit is refused, went back or has failed in billing, or part of the federation is out of reach.");
  set_client_callback(command, [options] {
    if (!apply_and_print(*options)) throw CLI::RuntimeError(exit_unavailable);
  });
}

}  // namespace tw::cli
