#include <fmt/core.h>

#include "audit/copies_at_hand.hpp"
#include "audit/describe.hpp"
#include "audit/digest.hpp"
#include "audit/stored_history.hpp"
#include "audit/verifier.hpp"
#include "base/error.hpp"
#include "base/json.hpp"
#include "base/text.hpp"
#include "cli/command.hpp"
#include "cli/stored_options.hpp"

namespace tw::cli {
namespace {

struct VerifyCommandOptions {
  std::vector<std::filesystem::path> folders;
  bool json = false;
  bool stopped = false;
  std::optional<std::string> digest_through;
};

std::vector<audit::OutputDigest> with_total(std::vector<audit::OutputDigest> outputs) {
  outputs.push_back(audit::combine(outputs));
  return outputs;
}

void print_findings_as_json(const audit::Findings& findings,
                            const std::vector<audit::OutputDigest>& digests) {
  nlohmann::ordered_json json = audit::to_json(findings);
  for (const auto& [name, messages, digest] : digests)
    json["digests"].push_back(
        {{"output", name}, {"messages", messages}, {"digest", fmt::format("{:016x}", digest)}});
  fmt::print("{}\n", json_indented(json));
}

void print_findings_as_text(const audit::Findings& findings,
                            const std::vector<audit::OutputDigest>& digests) {
  for (const auto& [name, messages, digest] : digests)
    fmt::print("{:016x} {:>9} {}\n", digest, messages, name);
  fmt::print("{}", audit::to_text(findings));
}

void verify(const VerifyCommandOptions& options) {
  audit::StoredHistory history{options.folders, true};
  audit::Verifier verifier{history.plan()};
  audit::CopiesAtHand copies = audit::take_stock(history.plan(), options.folders);
  if (!options.stopped) {
    for (const ShardId shard : copies.open_ended) verifier.may_go_on(shard);
  }
  std::optional<audit::Digester> digester;
  if (options.digest_through) digester.emplace(history.plan(), parse_duration(*options.digest_through));

  const audit::Violations of_copies = history.finish([&](ShardId shard, const storage::Entry& entry) {
    verifier.feed(shard, entry);
    if (digester) digester->feed(shard, entry);
  });
  audit::Findings findings = verifier.finish(options.stopped);
  findings.violations.add(of_copies);
  findings.violations.add(copies.lost);
  findings.caveats = std::move(copies.caveats);
  if (findings.violations.count == 0 &&
      std::ranges::all_of(findings.shards, [](const audit::Coverage& shard) { return shard.last == 0; }))
    throw Error("these folders hold no history to check");

  const auto digests = digester ? with_total(digester->outputs()) : std::vector<audit::OutputDigest>{};
  (options.json ? print_findings_as_json : print_findings_as_text)(findings, digests);
  if (findings.violations.count > 0) throw CLI::RuntimeError(1);
}

}  // namespace

void add_verify(CLI::App& app) {
  const auto options = std::make_shared<VerifyCommandOptions>();
  CLI::App& command = *app.add_subcommand("verify", "Check a stored history against the five promises");
  add_folders(command, options->folders);
  command.add_flag("--json", options->json, "Print the findings as JSON");
  command.add_flag("--stopped", options->stopped,
                   "The last run ended in a completed stop: require all work through its tag to be done");
  command
      .add_option("--digest", options->digest_through,
                  "Also print a digest of each output's messages through this time, such as 10s or forever")
      ->type_name("TIME");
  command.footer(R"(Example: tagwarden verify tagwarden-data --stopped

Exit codes: 0 no violation; 1 a violation, or an error.)");
  command.callback([options] { verify(*options); });
}

}  // namespace tw::cli
