#include "report/incidents.hpp"

#include <fmt/core.h>

#include "audit/listing.hpp"
#include "audit/stored_history.hpp"
#include "base/error.hpp"
#include "base/text.hpp"
#include "cli/command.hpp"
#include "cli/stored_options.hpp"

namespace tw::cli {
namespace {

using Json = nlohmann::ordered_json;

struct Options {
  std::vector<std::filesystem::path> folders;
  bool json = false;
  std::size_t list = 0;
};

std::string dump(const Json& json) {
  return json.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

std::vector<report::Tally> read_tallies(audit::StoredHistory& history, const audit::Graph& graph) {
  std::vector<report::TallyReader> readers;
  readers.reserve(history.plan().shards.size());
  for (const ShardSpec& shard : history.plan().shards) readers.emplace_back(graph, shard);
  const audit::Violations damage =
      history.finish([&](ShardId shard, const storage::Entry& entry) { readers[shard].feed(entry); });
  for (const audit::Violation& violation : damage.first)
    fmt::print(stderr, "tagwarden: {}\n", violation.text);

  std::vector<report::Tally> tallies;
  tallies.reserve(readers.size());
  for (report::TallyReader& reader : readers) tallies.push_back(reader.take());
  if (const auto missing = std::ranges::count(tallies, forever, &report::Tally::unbroken_since);
      missing > 0) {
    fmt::print(stderr, "tagwarden: these folders have none of the history of {} of the {} shards\n", missing,
               tallies.size());
  }
  return tallies;
}

void print_incidents(const Plan& plan, const std::vector<report::Incident>& incidents, bool as_json) {
  Json all = Json::array();
  for (const report::Incident& incident : incidents) {
    all.push_back({{"number", all.size() + 1}});
    all.back().update(report::to_json(plan, incident));
  }
  if (as_json) return fmt::print("{}\n", dump({{"incidents", all}}));
  if (all.empty()) fmt::print("no timeouts and no tardy messages\n");
  for (const Json& incident : all) {
    fmt::print("{}. {}\n", incident["number"].dump(), report::describe_incident(incident));
    fmt::print("   {} of the timeouts at that node or its direct neighbours",
               incident["direct_timeouts"].dump());
    for (const auto& [verdict, count] : incident["verdicts"].items())
      fmt::print("; {}: {}", verdict, count.dump());
    fmt::print("\n");
  }
}

Time tag_of(const Json& record) {
  return Time{record.at(record.contains("tag") ? "tag" : "intended").at("time_ns").get<Time::rep>()};
}

std::string describe_record(const Json& record) {
  const auto text = [&](const char* key) { return record.at(key).get<std::string>(); };
  const auto milliseconds = [&](const char* key) { return record.at(key).get<double>() / 1e6; };
  return fmt::format("{:.3f} ms +/- {}  {} at {} for {} from {}{}", milliseconds("cluster_ns"),
                     record.at("bound_ns").is_null() ? "?" : fmt::format("{:.3f}", milliseconds("bound_ns")),
                     text("kind"), text("input"), to_text(tag_of(record)), text("sender"),
                     record.contains("verdict") ? ": " + text("verdict") : "");
}

/// Reads the logs again, since the tallies keep only counts. The lines are held as text, to be sorted.
void list_records(const Options& options, const audit::Graph& graph, const report::Incident& incident) {
  audit::StoredHistory history{options.folders, false};
  std::map<std::string, report::Feed, std::less<>> feeds;
  for (FederateId id = 0; id < graph.size(); ++id)
    feeds[graph.federate(id).name] = report::feed_of(graph, id);
  std::set<ShardId> receivers;
  for (const report::Cell& cell : incident.cells) receivers.insert(cell.receiver);

  std::vector<std::pair<Time::rep, std::string>> lines;
  const audit::Listing::Filter filter{{"timeout", "tardy"}, std::vector<bool>(graph.size(), true)};
  for (const ShardId shard : receivers) {
    audit::Listing listing{graph, history.plan().shards[shard], filter, [&](const Json& record) {
                             const report::Feed feed = feeds.at(record.at("sender").get<std::string>());
                             if (!incident.cells.contains({shard, feed, report::slice_of(tag_of(record))}))
                               return;
                             lines.emplace_back(record.at("cluster_ns").get<Time::rep>(),
                                                options.json ? dump(record) : describe_record(record));
                           }};
    history.read(shard, [&](ShardId, const storage::Entry& entry) { listing.feed(entry); });
  }
  std::ranges::stable_sort(lines, {}, [](const auto& line) { return line.first; });
  for (const auto& [time, line] : lines) fmt::print("{}\n", line);
}

void show_incidents(const Options& options) {
  audit::StoredHistory history{options.folders, false};
  const audit::Graph graph{history.plan()};
  const std::vector<report::Incident> incidents =
      report::find_incidents(history.plan(), read_tallies(history, graph), Time::min());
  if (options.list == 0) return print_incidents(history.plan(), incidents, options.json);
  if (options.list > incidents.size())
    throw Error("there is no incident {}: this history has {}", options.list, incidents.size());
  list_records(options, graph, incidents[options.list - 1]);
}

}  // namespace

void add_incidents(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& command =
      *app.add_subcommand("incidents", "Group timeouts and tardy messages by their root cause");
  add_folders(command, options->folders);
  command.add_flag("--json", options->json, "Print JSON; with --list, one line for each record");
  command
      .add_option("--list", options->list,
                  "List every timeout and tardy message of that incident, on one timeline")
      ->type_name("NUMBER")
      ->check(CLI::PositiveNumber);
  command.callback([options] { show_incidents(*options); });
}

}  // namespace tw::cli
