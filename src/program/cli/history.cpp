#include <fmt/core.h>

#include "audit/listing.hpp"
#include "audit/stored_history.hpp"
#include "base/json.hpp"
#include "cli/command.hpp"
#include "cli/stored_options.hpp"

namespace tw::cli {
namespace {

struct HistoryCommandOptions {
  std::vector<std::filesystem::path> folders;
  std::vector<std::string> federates;
  std::vector<std::string> kinds;
};

void list_history(const HistoryCommandOptions& options) {
  audit::StoredHistory history{options.folders, false};
  const audit::Graph graph{history.plan()};
  audit::Listing::Filter filter{{options.kinds.begin(), options.kinds.end()},
                                choose_federates(history.plan(), options.federates)};
  if (filter.kinds.empty()) {
    filter.kinds.insert(audit::record_kinds().begin(), audit::record_kinds().end());
    for (const char* routine : {"step", "message", "effect", "code"}) filter.kinds.erase(routine);
  }

  for (const ShardSpec& shard : history.plan().shards) {
    if (std::ranges::none_of(shard.federates,
                             [&](const FederateSpec& one) { return filter.federates[one.id]; }))
      continue;
    audit::Listing listing{graph, shard, filter,
                           [](const audit::Listing::Json& line) { fmt::print("{}\n", json_line(line)); }};
    Index whole = 0;
    Index last = 0;
    history.read(shard.id, [&](ShardId, const storage::Entry& entry) {
      listing.feed(entry);
      whole += entry.thin ? 0 : 1;
      last = entry.index;
    });
    if (last == 0) {
      fmt::print(stderr, "tagwarden: these folders have none of shard {}'s history\n", shard.id);
    } else if (whole != last) {
      fmt::print(stderr, "tagwarden: shard {}'s first {} entries have been trimmed\n", shard.id,
                 last - whole);
    }
  }
  for (const std::string& damage : history.damage()) fmt::print(stderr, "tagwarden: {}\n", damage);
}

}  // namespace

void add_history(CLI::App& app) {
  const auto options = std::make_shared<HistoryCommandOptions>();
  CLI::App& command = *app.add_subcommand("history", "List a stored history's records as JSON lines");
  add_folders(command, options->folders);
  add_federates(command, options->federates);
  command
      .add_option("--kind", options->kinds, "Only these; by default all but step, message, effect and code")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->check(CLI::IsMember(audit::record_kinds()));
  command.footer(R"(Example: tagwarden history tagwarden-data --federate 'guard[7]' --kind timeout

Exit codes: 0 listed; 1 an error.)");
  command.callback([options] { list_history(*options); });
}

}  // namespace tw::cli
