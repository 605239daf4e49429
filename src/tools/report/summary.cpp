#include <fmt/core.h>

#include <cmath>

#include "report/incidents.hpp"
#include "report/report.hpp"

namespace tw::report {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::size_t incidents_shown = 5;

double number(const Json& json, const char* key) { return json.at(key).get<double>(); }
std::uint64_t count(const Json& json, const char* key) { return json.at(key).get<std::uint64_t>(); }

/// Rounded down, so that 100% means all.
std::string percent(const Json& json, const char* part, const char* whole) {
  return fmt::format("{:.3f}%", std::floor(100'000 * number(json, part) / number(json, whole)) / 1000);
}

std::string budget_line(const std::string& name, const Json& budget) {
  std::string line =
      fmt::format("budget {} ({:g} ms): {} owed", name, number(budget, "within_ms"), count(budget, "owed"));
  if (count(budget, "owed") == 0) return line + '\n';
  line += fmt::format(", {} on time, {} informed", percent(budget, "on_time", "owed"),
                      percent(budget, "informed", "owed"));
  if (!budget.at("max_ms").is_null()) {
    line += fmt::format("\n  lag p50 {:g} ms, p99.9 {:g} ms, max {:g} ms; longest gap {:g} ms",
                        number(budget, "p50_ms"), number(budget, "p999_ms"), number(budget, "max_ms"),
                        number(budget, "longest_gap_ms"));
  }
  if (count(budget, "bystander_owed") > 0)
    line += fmt::format("; bystanders {} on time", percent(budget, "bystander_on_time", "bystander_owed"));
  if (budget.contains("directly_informed")) {
    line += fmt::format("\n  leaving out senders that are delayed past the budget: {} informed",
                        percent(budget, "directly_informed", "owed"));
  }
  if (budget.contains("unaffected_owed")) {
    line += fmt::format("\n  while feeds were late, of the {} with none on their path: {} informed",
                        count(budget, "unaffected_owed"),
                        percent(budget, "unaffected_informed", "unaffected_owed"));
  }
  if (budget.contains("recovered_owed") && count(budget, "recovered_owed") > 0) {
    line += fmt::format("\n  from 1 s after the last fault: {} on time, {} informed",
                        percent(budget, "recovered_on_time", "recovered_owed"),
                        percent(budget, "recovered_informed", "recovered_owed"));
  }
  return line + '\n';
}

std::string holds_line(const Json& holds) {
  if (count(holds, "past_maxwait") == 0) return {};
  return fmt::format(
      "  {} of {} timed steps were held past their maxwait: by p50 {:g} ms, p99 {:g} ms, max {:g} ms\n",
      count(holds, "past_maxwait"), count(holds, "timed_steps"), number(holds, "p50_ms"),
      number(holds, "p99_ms"), number(holds, "max_ms"));
}

std::string lateness_lines(const Json& report) {
  std::string text =
      fmt::format("{} timeouts, {} tardy messages, {} hold overruns", count(report, "timeouts"),
                  count(report, "tardy"), count(report, "hold_overruns"));
  for (const auto& [cause, overruns] : report.at("holds").at("overruns").items())
    text +=
        fmt::format(" ({} {}, at most {:g} ms)", count(overruns, "count"), cause, number(overruns, "max_ms"));
  text += '\n' + holds_line(report.at("holds"));
  const Json& incidents = report.at("incidents");
  for (std::size_t shown = 0; shown < std::min(incidents.size(), incidents_shown); ++shown) {
    text += fmt::format("  {}\n", describe_incident(incidents[shown]));
  }
  if (incidents.size() > incidents_shown)
    text += fmt::format("  and {} smaller incidents\n", incidents.size() - incidents_shown);
  if (count(report, "takeovers") > 0)
    text += fmt::format("{} takeovers of a shard by another node\n", count(report, "takeovers"));
  if (count(report, "copies_moved") > 0)
    text += fmt::format("{} moves of a copy to another node\n", count(report, "copies_moved"));
  return text;
}

}  // namespace

std::string summary(const Json& report) {
  std::string text = fmt::format(
      "{} federates, {} nodes, {} copies, {:.1f} s: {:.0f} messages/s on {:.2f} cores and {:.0f} MiB\n",
      count(report, "federates"), count(report, "nodes"), count(report, "copies"), number(report, "seconds"),
      number(report, "messages_per_second"), number(report, "cores"), number(report, "peak_rss_mib"));
  for (const auto& [name, budget] : report.at("budgets").items()) text += budget_line(name, budget);
  text += lateness_lines(report);
  if (!report.at("history_complete").get<bool>())
    text += "part of the history could not be read, so these figures may leave out messages and timeouts\n";
  if (const auto verify = report.find("verify"); verify != report.end()) {
    text += fmt::format("verify: {} messages checked, {} violations\n", count(*verify, "messages_checked"),
                        count(*verify, "violations"));
    for (const Json& violation : verify->at("first_violations"))
      text += fmt::format("  {}\n", violation.get<std::string>());
  }
  return text;
}

}  // namespace tw::report
