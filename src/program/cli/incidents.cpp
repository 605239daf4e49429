#include "report/incidents.hpp"
#include "base/printable.hpp"

#include <fmt/chrono.h>

#include "audit/incident_history.hpp"
#include "base/error.hpp"
#include "base/json.hpp"
#include "base/text.hpp"
#include "cli/connect.hpp"
#include "cli/stored_options.hpp"
#include "folder/archive.hpp"
#include "report/holders.hpp"
#include "report/incident_records.hpp"
#include "report/lost_generations.hpp"
#include "report/trace.hpp"

namespace tw::cli {
namespace {

using Json = nlohmann::ordered_json;

constexpr int exit_incomplete = 2;

struct IncidentsCommandOptions {
  std::vector<std::filesystem::path> folders;
  bool json = false;
  std::size_t list = 0;
  std::size_t trace = 0;
};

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

void add_to(Json& all, const Plan& plan, Duration origin, const std::vector<report::Incident>& incidents) {
  for (const report::Incident& incident : incidents) {
    all.push_back({{"number", all.size() + 1}});
    all.back().update(report::to_json(plan, incident));
    all.back()["from_utc"] = utc(origin + incident.lateness.tags.first);
  }
}

void add_long_holds(Json& all, const Plan& plan, const audit::Graph& graph,
                    const std::vector<report::Tally>& tallies) {
  for (const ShardSpec& shard : plan.shards) {
    for (const report::LongHold& stretch : tallies[shard.id].long_holds.stretches)
      all.push_back(report::to_json(graph, shard, stretch));
  }
}

void print_incidents(const Json& all, const Json& long_holds, const Json& moves, const Json& takeovers,
                     const Json& forced, bool as_json) {
  if (as_json)
    return fmt::print("{}\n", json_line(Json{{"incidents", all},
                                             {"overruns", long_holds},
                                             {"moves", moves},
                                             {"takeovers", takeovers},
                                             {"forced_off", forced}}));
  for (const Json& each : takeovers) fmt::print("takeover: {}\n", report::describe_takeover(each));
  for (const Json& move : moves) fmt::print("move: {}\n", report::describe_move(move));
  for (const Json& one : forced) fmt::print("forced off: {}\n", printable(report::describe_forced_off(one)));
  for (const Json& stretch : long_holds)
    fmt::print("overrun: {}\n", printable(report::describe_long_hold(stretch)));
  if (all.empty()) fmt::print("no timeouts and no tardy messages\n");
  for (const Json& incident : all) {
    fmt::print("{}. {}\n", incident["number"].dump(), printable(report::describe_incident(incident)));
    fmt::print("   {}; {} of the timeouts at that node or its direct neighbours",
               incident["from_utc"].get<std::string>(), incident["direct_timeouts"].dump());
    for (const auto& [verdict, count] : incident["verdicts"].items())
      fmt::print("; {}: {}", verdict, count.dump());
    fmt::print("\n");
  }
}

std::string describe_record(const Json& record) {
  const auto text = [&](const char* key) { return record.at(key).get<std::string>(); };
  const auto milliseconds = [&](const char* key) { return record.at(key).get<double>() / 1e6; };
  return fmt::format("{:.3f} ms +/- {}  {} at {} for {} from {}{}", milliseconds("cluster_ns"),
                     record.at("bound_ns").is_null() ? "?" : fmt::format("{:.3f}", milliseconds("bound_ns")),
                     text("kind"), text("input"), to_text(report::tag_of(record)), text("sender"),
                     record.contains("verdict") ? ": " + text("verdict") : "");
}

/// Reads the logs again, since the tallies keep only counts. The records are held as text, to be sorted.
std::vector<std::string> list_records(const audit::Generation& generation, const audit::Graph& graph,
                                      const report::Incident& incident,
                                      const std::function<std::string(const Json&)>& to_line) {
  audit::IncidentHistory history{generation};
  const audit::Listing::Filter filter = report::IncidentRecords::everything(graph);
  const report::IncidentRecords records{graph, incident, filter};

  using Lines = std::vector<std::pair<Time::rep, std::string>>;
  std::vector<Lines> by_shard(history.plan().shards.size());
  std::map<ShardId, audit::Listing> listings;
  for (const ShardSpec& shard : history.plan().shards) {
    if (!records.receivers().contains(shard.id)) {
      history.pass_over(shard.id);
      continue;
    }
    listings.emplace(shard.id, records.listing(shard, [&, id = shard.id](const Json& record) {
      by_shard[id].emplace_back(record.at("cluster_ns").get<Time::rep>(), to_line(record));
    }));
  }
  history.read([&](ShardId shard, const storage::Entry& entry) { listings.at(shard).feed(entry); });
  Lines lines;
  for (Lines& more : by_shard) std::ranges::move(more, std::back_inserter(lines));
  std::ranges::stable_sort(lines, {}, [](const auto& line) { return line.first; });
  std::vector<std::string> texts;
  texts.reserve(lines.size());
  for (auto& [time, text] : lines) texts.push_back(std::move(text));
  return texts;
}

void print_one(const IncidentsCommandOptions& options, const audit::Generation& generation, const Plan& plan,
               const audit::Graph& graph, const std::vector<report::Tally>& tallies,
               const report::Incident& incident) {
  if (options.trace > 0) {
    report::Trace trace{plan, tallies, incident};
    const auto events_of = std::bind_front(&report::Trace::events_of, &trace);
    return fmt::print("{}", trace.finish(list_records(generation, graph, incident, events_of)));
  }
  for (const std::string& line :
       list_records(generation, graph, incident, options.json ? json_line<Json> : describe_record))
    fmt::print("{}\n", line);
}

/// Oldest first: those whose folders are kept, and those whose records were carried on.
std::vector<audit::Generation> find_earlier(const std::vector<std::filesystem::path>& paths,
                                            audit::CarriedRecords& inherited) {
  std::vector<std::vector<std::filesystem::path>> kept = folder::find_generations(paths);
  kept.pop_back();
  std::map<std::uint32_t, audit::Generation> by_number;
  for (auto& folders : kept)
    by_number[folder::find_folders(folders).front().identity().generation].folders = folders;
  for (auto& [number, carried] : inherited.take()) by_number[number].carried = std::move(carried);
  std::vector<audit::Generation> earlier;
  for (auto& [number, generation] : by_number) earlier.emplace_back(std::move(generation)).number = number;
  return earlier;
}

struct Reading {
  Reading(const audit::Generation& generation, audit::CarriedRecords* inherited)
      : history(generation, inherited) {}

  audit::IncidentHistory history;
  audit::Graph graph{history.plan()};
  std::vector<report::Tally> tallies = read_tallies(history, graph);
};

/// Each generation has a plan of its own, and the numbers run on through them all.
void show_incidents(const IncidentsCommandOptions& options) {
  const std::size_t number = std::max(options.list, options.trace);
  const folder::FolderView first = folder::find_folders(options.folders).front();
  const audit::Generation current{first.identity().generation, options.folders};
  audit::CarriedRecords inherited;
  // An earlier generation that is named is listed alone.
  const Reading latest{current, folder::keeper_of(first) ? nullptr : &inherited};
  std::optional<std::uint32_t> carried_from = inherited.carried_from();
  if (!carried_from && latest.history.lacks_its_beginning()) carried_from = 0;  // All before it has expired.
  report::LostGenerations lost{options.folders, carried_from};
  std::vector<audit::Generation> generations = find_earlier(options.folders, inherited);
  generations.push_back(current);

  Json all = Json::array();
  Json long_holds = Json::array();
  Json moves = Json::array();
  Json takeovers = Json::array();
  Json forced = Json::array();
  for (const audit::Generation& generation : generations) {
    std::optional<Reading> earlier;
    const auto& [history, graph, tallies] =
        generation.number == current.number ? latest : earlier.emplace(generation, nullptr);
    const Plan& plan = history.plan();
    for (const std::string& text : lost.add(generation, plan, tallies, history.kept_for())) remark(text);
    const std::vector<report::Incident> incidents = report::find_incidents(
        plan, tallies, Time::min(),
        generation.folders.empty() ? report::Absences{} : report::read_absences(plan, generation.folders));
    if (number > 0 && number <= all.size() + incidents.size())
      return print_one(options, generation, plan, graph, tallies, incidents[number - all.size() - 1]);
    add_to(all, plan, Duration{first.identity().origin_ns}, incidents);
    add_long_holds(long_holds, plan, graph, tallies);
    for (Json& move : report::list_moves(plan, tallies)) moves.push_back(std::move(move));
    for (Json& one : report::list_forced_off(plan, tallies)) forced.push_back(std::move(one));
    for (Json& each : report::list_takeovers(plan, tallies, Time::min()))
      takeovers.push_back(std::move(each));
  }
  if (number > 0) throw Error("there is no incident {}: this history has {}", number, all.size());
  print_incidents(all, long_holds, moves, takeovers, forced, options.json);
  if (lost.are_within_retention()) throw CLI::RuntimeError(exit_incomplete);
}

}  // namespace

void add_incidents(CLI::App& app) {
  const auto options = std::make_shared<IncidentsCommandOptions>();
  CLI::App& command =
      *app.add_subcommand("incidents", "Group timeouts and tardy messages by their root cause");
  add_folders(command, options->folders);
  command.add_flag("--json", options->json, "Print JSON; with --list, one line for each record");
  command.add_option("--trace", options->trace, "Print that incident as a trace that Perfetto opens")
      ->type_name("NUMBER")
      ->check(CLI::PositiveNumber);
  command
      .add_option("--list", options->list,
                  "List every timeout and tardy message of that incident, on one timeline")
      ->excludes("--trace")
      ->type_name("NUMBER")
      ->check(CLI::PositiveNumber);
  command.footer(R"(Example: tagwarden incidents tagwarden-data --list 1

Exit codes: 0 listed, whether or not there are any; 1 an error; 2 listed, but these folders lack an earlier
generation whose records may not have expired, and which a change did not carry on.)");
  command.callback([options] { show_incidents(*options); });
}

}  // namespace tw::cli
