#include <fmt/core.h>

#include "cli/arithmetic.hpp"
#include "cli/look_back.hpp"
#include "mcap/writer.hpp"
#include "model/member_name.hpp"

namespace tw::cli {
namespace {

struct HistoryCommandOptions {
  PastOptions past;
  std::vector<std::string> kinds;
  std::filesystem::path mcap;
};

/// A vehicle's topics stay the same from seat to seat.
std::string topic_of(const audit::Listing::Json& line) {
  const std::string kind = line.at("kind");
  const std::string federate = line.value("federate", "");
  const std::string holder = line.value("holder", "");
  if (federate.empty()) return "/" + kind;
  return holder.empty() ? fmt::format("/{}/{}", federate, kind)
                        : fmt::format("/{}/{}/{}", holder, bank_of(federate), kind);
}

audit::Listing::Json without_null_fields(const audit::Listing::Json& value) {
  if (!value.is_structured()) return value;
  audit::Listing::Json kept(value.type());
  for (const auto& each : value.items()) {
    if (value.is_array()) {
      kept.push_back(without_null_fields(each.value()));
    } else if (!each.value().is_null()) {
      kept[each.key()] = without_null_fields(each.value());
    }
  }
  return kept;
}

/// Viewers want one type for each field, and a null has none. But that there was a message is on record,
/// however empty it is.
audit::Listing::Json for_viewers(const audit::Listing::Json& line) {
  audit::Listing::Json kept;
  for (const auto& [name, field] : line.items()) {
    if (name == "saw" || name == "wrote") {
      for (const auto& [port, message] : field.items()) kept[name][port] = without_null_fields(message);
    } else if (!field.empty() || (name == "value" && !field.is_null())) {
      kept[name] = without_null_fields(field);
    }
  }
  return kept;
}

void list_history(const HistoryCommandOptions& options) {
  const PastOptions& past = options.past;
  Look look{.kinds = {options.kinds.begin(), options.kinds.end()}};
  if (look.kinds.empty()) {
    look.kinds.insert(audit::record_kinds().begin(), audit::record_kinds().end());
    for (const char* routine : {"step", "message", "effect", "code", "schedule"}) look.kinds.erase(routine);
    if (!past.is_narrow()) look.kinds.erase("decision");
  }
  if (look.kinds.contains("decision")) compute_as_in(past.folders);

  std::optional<mcap::Writer> file;
  if (!options.mcap.empty()) file.emplace(options.mcap);
  std::size_t records = 0;
  bool has_federates = false;
  look.list = [&](ShardId, WallTime time, const audit::Listing::Json& line) {
    ++records;
    has_federates = has_federates || line.contains("federate");
    file ? file->add(topic_of(line), time, for_viewers(line)) : fmt::print("{}\n", json_line(line));
  };
  const replay::Outcome outcome = look_back(past, look);
  if (const std::size_t count = outcome.count(replay::Rerun::without_code); count > 0)
    remark(fmt::format(
        "the states of {} federates are not shown, for want of the code that they ran. Give it with --module",
        count));
  if (!outcome.differences.empty()) {
    const replay::Difference& first = outcome.differences.front();
    remark(fmt::format("the states of {} federates are {}. The first is {} at {}: {}",
                       outcome.differences.size(),
                       past.modules.empty() ? "not all shown" : "not those that they had", first.name,
                       to_text(first.tag), first.how));
  }
  if (!has_federates && past.is_narrow())
    remark("there are no such records" + (past.vehicle.empty() ? "" : " of " + past.vehicle));
  if (!file) return;
  file->finish();
  fmt::print("wrote {} records to {}\n", records, options.mcap.string());
}

}  // namespace

void add_history(CLI::App& app) {
  const auto options = std::make_shared<HistoryCommandOptions>();
  CLI::App& command = *app.add_subcommand("history", "List what federates saw and did, as JSON lines");
  options->past.add_to(command);
  command
      .add_option("--kind", options->kinds,
                  "Only these; by default all but step, message, effect and code, and decision only with a "
                  "vehicle or a time")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->check(CLI::IsMember(audit::record_kinds()));
  command.add_option("--mcap", options->mcap, "Write the records to this MCAP file instead")
      ->type_name("FILE");
  command.footer(R"(Example: tagwarden history --cluster cluster.toml --vehicle AGV-17 --at 14:03:05

Exit codes: 0 listed; 1 an error; 2 the federation is out of reach.)");
  set_client_callback(command, [options] { list_history(*options); });
}

}  // namespace tw::cli
