#include "report/incidents.hpp"

#include <fmt/chrono.h>

#include "audit/incident_history.hpp"
#include "audit/listing.hpp"
#include "base/error.hpp"
#include "base/text.hpp"
#include "cli/command.hpp"
#include "cli/stored_options.hpp"
#include "folder/data_folder.hpp"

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

std::vector<report::Tally> read_tallies(audit::IncidentHistory& history, const audit::Graph& graph) {
  std::vector<report::TallyReader> readers;
  readers.reserve(history.plan().shards.size());
  for (const ShardSpec& shard : history.plan().shards) readers.emplace_back(graph, shard);
  for (const std::string& problem :
       history.read([&](ShardId shard, const storage::Entry&entry) { readers[shard].feed(entry); }))
    fmt::print(stderr, "tagwarden: {}\n", problem);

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

std::string utc(Duration since_1970) {
  return fmt::format("{:%FT%T}Z", fmt::gmtime(std::chrono::floor<std::chrono::seconds>(since_1970).count()));
}

void add_to(Json& all, const audit::IncidentHistory& history,
            const std::vector<report::Incident>& incidents) {
  for (const report::Incident& incident : incidents) {
    all.push_back({{"number", all.size() + 1}});
    all.back().update(report::to_json(history.plan(), incident));
    all.back()["from_utc"] = utc(history.origin() + incident.lateness.tags.first);
  }
}

void print_incidents(const Json& all, bool as_json) {
  if (as_json) return fmt::print("{}\n", dump({{"incidents", all}}));
  if (all.empty()) fmt::print("no timeouts and no tardy messages\n");
  for (const Json& incident : all) {
    fmt::print("{}. {}\n", incident["number"].dump(), report::describe_incident(incident));
    fmt::print("   {}; {} of the timeouts at that node or its direct neighbours",
               incident["from_utc"].get<std::string>(), incident["direct_timeouts"].dump());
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
  audit::IncidentHistory history{options.folders};
  std::map<std::string, report::Feed, std::less<>> feeds;
  for (FederateId id = 0; id < graph.size(); ++id)
    feeds[graph.federate(id).name] = report::feed_of(graph, id);
  std::set<ShardId> receivers;
  for (const report::Cell& cell : incident.cells) receivers.insert(cell.receiver);

  using Lines = std::vector<std::pair<Time::rep, std::string>>;
  std::vector<Lines> by_shard(history.plan().shards.size());
  std::map<ShardId, audit::Listing> listings;
  const audit::Listing::Filter filter{{"timeout", "tardy"}, std::vector<bool>(graph.size(), true)};
  for (const ShardSpec& shard : history.plan().shards) {
    if (!receivers.contains(shard.id)) {
      history.pass_over(shard.id);
      continue;
    }
    listings.try_emplace(shard.id, graph, shard, filter, [&, id = shard.id](const Json& record) {
      const report::Feed feed = feeds.at(record.at("sender").get<std::string>());
      if (!incident.cells.contains({id, feed, report::slice_of(tag_of(record))})) return;
      by_shard[id].emplace_back(record.at("cluster_ns").get<Time::rep>(),
                                options.json ? dump(record) : describe_record(record));
    });
  }
  history.read([&](ShardId shard, const storage::Entry& entry) { listings.at(shard).feed(entry); });
  Lines lines;
  for (Lines& more : by_shard) std::ranges::move(more, std::back_inserter(lines));
  std::ranges::stable_sort(lines, {}, [](const auto& line) { return line.first; });
  for (const auto& [time, line] : lines) fmt::print("{}\n", line);
}

/// Each generation has a plan of its own, and the numbers run on through them all.
void show_incidents(const Options& options) {
  Json all = Json::array();
  for (const auto& folders : folder::find_generations(options.folders)) {
    audit::IncidentHistory history{folders};
    const audit::Graph graph{history.plan()};
    const std::vector<report::Incident> incidents =
        report::find_incidents(history.plan(), read_tallies(history, graph), Time::min());
    if (options.list > 0 && options.list <= all.size() + incidents.size())
      return list_records({folders, options.json}, graph, incidents[options.list - all.size() - 1]);
    add_to(all, history, incidents);
  }
  if (options.list > 0) throw Error("there is no incident {}: this history has {}", options.list, all.size());
  print_incidents(all, options.json);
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
  command.footer(R"(Example: tagwarden incidents tagwarden-data --list 1

Exit codes: 0 listed, whether or not there are any; 1 an error.)");
  command.callback([options] { show_incidents(*options); });
}

}  // namespace tw::cli
