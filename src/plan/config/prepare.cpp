#include <algorithm>
#include <iterator>

#include "base/error.hpp"
#include "config/load.hpp"
#include "plan/planner.hpp"

namespace tw::config {
namespace {

[[noreturn]] void refuse(std::string_view what, const std::vector<Problem>& problems) {
  std::string lines = describe(problems);
  if (lines.ends_with('\n')) lines.pop_back();
  throw Error("the {} file is refused:\n{}", what, lines);
}

}  // namespace

std::string describe(const std::vector<Problem>& problems) {
  std::string lines;
  for (const Problem& problem : problems) {
    lines +=
        fmt::format("{}{}: {}: {}\n", problem.file, problem.line > 0 ? fmt::format(":{}", problem.line) : "",
                    problem.warning ? "warning" : "error", problem.text);
  }
  return lines;
}

std::optional<Plan> plan_loaded(LoadedFederation& loaded, const Cluster& cluster) {
  if (!loaded.federation) return std::nullopt;
  plan::Outcome outcome = plan::make_plan(*loaded.federation, cluster);
  std::ranges::move(outcome.problems, std::back_inserter(loaded.problems));
  return std::move(outcome.plan);
}

Prepared prepare(LoadedFederation loaded, const Cluster& cluster) {
  std::optional<Plan> plan = plan_loaded(loaded, cluster);
  if (!plan || !loaded.federation) refuse("federation", loaded.problems);
  fmt::print(stderr, "{}", describe(loaded.problems));
  return {std::move(loaded.catalog), std::move(*loaded.federation), std::move(*plan)};
}

Prepared prepare(const std::filesystem::path& file, const Cluster& cluster) {
  return prepare(load_federation(file, cluster), cluster);
}

Prepared prepare_text(std::string_view text, const abi::Catalog& catalog, const Cluster& cluster) {
  return prepare(parse_federation(text, catalog, cluster), cluster);
}

Cluster read_cluster(const std::filesystem::path& file) {
  LoadedCluster loaded = load_cluster(file);
  if (!loaded.cluster) refuse("cluster", loaded.problems);
  return std::move(*loaded.cluster);
}

}  // namespace tw::config
