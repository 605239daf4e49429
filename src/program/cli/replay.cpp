#include <fmt/core.h>

#include <deque>

#include "audit/describe.hpp"
#include "audit/stored_history.hpp"
#include "base/error.hpp"
#include "base/text.hpp"
#include "change/stand_in.hpp"
#include "cli/arithmetic.hpp"
#include "cli/connect.hpp"
#include "cli/stored_options.hpp"
#include "folder/archive.hpp"
#include "folder/kept_code.hpp"
#include "module/load.hpp"
#include "os/child.hpp"
#include "os/locale.hpp"
#include "replay/shard_replay.hpp"

namespace tw::cli {
namespace {

using replay::Rerun;

constexpr std::size_t differences_shown = 20;

struct ReplayCommandOptions {
  std::vector<std::filesystem::path> folders;
  std::vector<std::string> federates;
  std::vector<std::filesystem::path> modules;
  bool json = false;
};

void print(const replay::Outcome& outcome) {
  for (std::size_t shown = 0; shown < std::min(outcome.differences.size(), differences_shown); ++shown) {
    const replay::Difference& difference = outcome.differences[shown];
    fmt::print("{} at {}: {}\n", difference.name, to_text(difference.tag), difference.how);
  }
  if (outcome.count(Rerun::not_at_all) > 0)
    fmt::print("{} federates were not rerun: these folders hold no snapshot of them\n",
               outcome.count(Rerun::not_at_all));
  fmt::print(
      "{} of {} federates differ ({} rerun from the start, {} from a snapshot); {} steps, {} messages "
      "compared\n",
      outcome.differences.size(), outcome.count(Rerun::from_start) + outcome.count(Rerun::from_snapshot),
      outcome.count(Rerun::from_start), outcome.count(Rerun::from_snapshot), outcome.steps, outcome.messages);
}

void print_json(const replay::Outcome& outcome) {
  using Json = nlohmann::ordered_json;
  Json differences = Json::array();
  for (const replay::Difference& difference : outcome.differences)
    differences.push_back(
        {{"federate", difference.name}, {"tag", tag_json(difference.tag)}, {"how", difference.how}});
  fmt::print("{}\n", json_line(Json{{"differences", differences},
                                    {"from_start", outcome.count(Rerun::from_start)},
                                    {"from_snapshot", outcome.count(Rerun::from_snapshot)},
                                    {"not_rerun", outcome.count(Rerun::not_at_all)},
                                    {"without_code", outcome.count(Rerun::without_code)},
                                    {"steps", outcome.steps},
                                    {"messages", outcome.messages}}));
}

/// With `python`, it reruns only the steps of that kept code.
replay::Outcome make_pass(const ReplayCommandOptions& options, std::optional<CodeId> python) {
  audit::StoredHistory history{options.folders, false};
  const std::vector<bool> chosen = choose_federates(history.plan(), options.federates);
  abi::Catalog catalog = module::load_all(options.modules);
  std::optional<folder::KeptCode> kept;
  if (options.modules.empty()) {
    for (const ShardSpec& shard : history.plan().shards)
      std::ranges::copy(change::stand_ins(shard.types).types, std::back_inserter(catalog.types));
    folder::KeptCode::Options where{.python = python.value_or(unknown_code), .warn = remark};
    for (const folder::FolderView& view : folder::find_folders(options.folders))
      where.folders.push_back(folder::keeper_of(view).value_or(view.path()));
    kept.emplace(abi::Catalog{}, std::move(where));
  }
  os::keep_c_locale();
  std::deque<replay::ShardReplay> shards;
  for (const ShardSpec& shard : history.plan().shards) {
    if (!shards.emplace_back(shard, catalog, chosen, kept ? &*kept : nullptr, python).wanted())
      history.pass_over(shard.id);
  }
  if (std::ranges::none_of(shards, &replay::ShardReplay::wanted))
    throw Error("there is nothing to rerun: sinks and ingress ports are not replayed");

  const audit::Violations damage =
      history.finish([&](ShardId shard, const storage::Entry& entry) { shards[shard].feed(entry); });
  if (damage.count > 0) throw Error("{}", audit::to_text(damage.first.front()));
  if (!python) std::ranges::for_each(history.damage(), remark);
  replay::Outcome outcome;
  for (replay::ShardReplay& shard : shards) outcome.add(shard.finish());
  return outcome;
}

void replay_history(const ReplayCommandOptions& options) {
  compute_as_in(options.folders.front());
  replay::Outcome outcome = make_pass(options, std::nullopt);
  // Two versions of a Python module cannot share an interpreter.
  for (const CodeId code : options.modules.empty() ? outcome.python_codes : std::vector<CodeId>{}) {
    outcome.add(from_bytes<replay::Outcome>(
        os::run_in_child(fmt::format("the replay with the code {}", code_name(code)),
                         [&] { return to_bytes(make_pass(options, code)); })));
  }
  options.json ? print_json(outcome) : print(outcome);
  if (outcome.count(Rerun::without_code) > 0) {
    throw Error(
        "{} federates could not be rerun: these folders lack code that they ran. Give it with --module",
        outcome.count(Rerun::without_code));
  }
  if (!outcome.differences.empty() ||
      outcome.count(Rerun::from_start) + outcome.count(Rerun::from_snapshot) == 0)
    throw CLI::RuntimeError(1);
}

}  // namespace

void add_replay(CLI::App& app) {
  const auto options = std::make_shared<ReplayCommandOptions>();
  CLI::App& command =
      *app.add_subcommand("replay", "Rerun federates from a stored history and compare bytes");
  add_folders(command, options->folders);
  add_federates(command, options->federates);
  command
      .add_option("--module", options->modules,
                  "A shared module or Python file to run in place of the code that ran; may be repeated")
      ->allow_extra_args(false)
      ->type_name("FILE");
  command.add_flag("--json", options->json, "Print the differences and the counts as JSON");
  command.footer(R"(Example: tagwarden replay tagwarden-data --module build/port.so --federate ledger

Exit codes: 0 every byte is the same; 1 a federate differs, none could be rerun, or an error.)");
  command.callback([options] { replay_history(*options); });
}

}  // namespace tw::cli
