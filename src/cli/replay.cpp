#include <fmt/core.h>

#include <deque>

#include "audit/describe.hpp"
#include "audit/stored_history.hpp"
#include "base/error.hpp"
#include "base/text.hpp"
#include "cli/command.hpp"
#include "cli/stored_options.hpp"
#include "module/load.hpp"
#include "replay/shard_replay.hpp"

namespace tw::cli {
namespace {

constexpr std::size_t differences_shown = 20;

struct Options {
  std::vector<std::filesystem::path> folders;
  std::vector<std::string> federates;
  std::filesystem::path module;
};

void print(const replay::Outcome& outcome) {
  for (std::size_t shown = 0; shown < std::min(outcome.differences.size(), differences_shown); ++shown) {
    const replay::Difference& difference = outcome.differences[shown];
    fmt::print("{} at {}: {}\n", difference.name, to_text(difference.tag), difference.how);
  }
  if (outcome.not_rerun > 0)
    fmt::print("{} federates were not rerun: these folders hold no snapshot of them\n", outcome.not_rerun);
  fmt::print(
      "{} of {} federates differ ({} rerun from the start, {} from a snapshot); {} steps, {} messages "
      "compared\n",
      outcome.differences.size(), outcome.from_start + outcome.from_snapshot, outcome.from_start,
      outcome.from_snapshot, outcome.steps, outcome.messages);
}

void replay_history(const Options& options) {
  audit::StoredHistory history{options.folders, false};
  const std::vector<bool> chosen = choose_federates(history.plan(), options.federates);
  const abi::Catalog catalog = module::load(options.module);
  std::deque<replay::ShardReplay> shards;
  for (const ShardSpec& shard : history.plan().shards) {
    if (!shards.emplace_back(shard, catalog, chosen).wanted()) history.pass_over(shard.id);
  }
  if (std::ranges::none_of(shards, &replay::ShardReplay::wanted))
    throw Error("there is nothing to rerun: sinks and ingress ports are not replayed");

  const audit::Violations damage =
      history.finish([&](ShardId shard, const storage::Entry& entry) { shards[shard].feed(entry); });
  if (damage.count > 0) throw Error("{}", audit::to_text(damage.first.front()));
  replay::Outcome outcome;
  for (replay::ShardReplay& shard : shards) outcome.add(shard.finish());
  print(outcome);
  if (!outcome.differences.empty() || outcome.from_start + outcome.from_snapshot == 0)
    throw CLI::RuntimeError(1);
}

}  // namespace

void add_replay(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& command =
      *app.add_subcommand("replay", "Rerun federates from a stored history and compare bytes");
  add_folders(command, options->folders);
  add_federates(command, options->federates);
  command.add_option("--module", options->module, "The shared module with the code to run")
      ->type_name("FILE")
      ->required();
  command.callback([options] { replay_history(*options); });
}

}  // namespace tw::cli
