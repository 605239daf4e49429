#include <functional>

#include "base/text.hpp"
#include "config/draft.hpp"
#include "config/limits.hpp"
#include "config/load.hpp"
#include "config/modules.hpp"
#include "config/read_file.hpp"
#include "config/select.hpp"
#include "module/load.hpp"

namespace tw::config {
namespace {

namespace fs = std::filesystem;

std::uint64_t as_size(const Value& size) {
  if (!size.is_string())
    throw Error("expected a size with its unit, such as \"16GiB\", not {}", quoted(size));
  const std::uint64_t bytes = parse_size(as_text(size));
  if (bytes == 0) throw Error("it must be more than zero");
  return bytes;
}

std::uint64_t as_size_from(const Value& size, std::uint64_t least_mib) {
  if (as_size(size) < least_mib << 20U) throw Error("it must be at least {} MiB", least_mib);
  return as_size(size);
}

BlackBoxSpec read_black_box(const Section& section, const Federation& federation) {
  BlackBoxSpec box;
  section.allow({"federates", "folder", "size", "keep_for", "around"});
  const auto as_patterns = [&](const Value& value) {
    std::vector<std::string> patterns = as_texts(value);
    for (const std::string& pattern : patterns) select(federation, pattern);
    return patterns;
  };
  box.federates = section.require("federates", as_patterns).value_or(box.federates);
  box.size_bytes =
      section.require("size", [](const Value& size) { return as_size_from(size, 16); }).value_or(0);
  section.read("folder", box.folder, [](const Value& path) {
    if (as_text(path).empty()) throw Error("it must not be empty");
    return as_text(path);
  });
  section.read("keep_for", box.keep_for, as_wait);
  section.read("around", box.around, as_duration);
  if (box.keep_for < box.around)
    section.error("keep_for",
                  fmt::format("it must be at least \"around\", which is {}", to_text(box.around)));
  return box;
}

Retention read_retention(const Section& section) {
  Retention retention;
  section.allow({"replay_window", "quota", "incidents", "incident_quota"});
  if (const auto window = section.get("replay_window", as_wait)) {
    retention.replay_window = *window;
  } else {
    retention.least_window = std::chrono::seconds{10};
  }
  section.read("quota", retention.quota_bytes, as_size);
  section.read("incidents", retention.incidents, as_wait);
  section.read("incident_quota", retention.incident_quota_bytes,
               [](const Value& size) { return as_size_from(size, 1); });
  return retention;
}

/// `catalog` is null if the file's module is to be loaded.
LoadedFederation read(const std::function<std::string()>& get_text, const fs::path& file,
                      const abi::Catalog* catalog, const Cluster& cluster, const Plan* stored) {
  Problems problems;
  problems.add_file(file.string());
  std::optional<toml::table> document;
  problems.attempt({}, {}, [&] { document = parse_toml(get_text(), problems); });
  if (!document) return {.problems = problems.list()};

  const Section root{*document, problems};
  root.allow({"module", "files", "name", "params", "retention", "federate", "ingress", "connect",
              "subscriber", "budget", "together", "apart", "pool", "black_box"});
  LoadedFederation loaded;
  Draft draft{loaded.catalog, cluster, problems, {file.parent_path(), *document, problems}, stored};
  Federation& federation = draft.federation;
  federation.name = root.get("name", as_text).value_or(file.stem().string());
  federation.retention = read_retention(root.child("retention"));
  if (catalog != nullptr) {
    loaded.catalog = *catalog;
  } else {
    const auto modules = read_modules(root, file.parent_path());
    if (!modules || !root.attempt("module", [&] { loaded.catalog = module::load_all(*modules); }))
      return {.problems = problems.list()};
  }

  if (declare_banks(draft, root)) {
    expand_banks(draft);
    mark_rows(draft);
    read_params(draft, root);
    read_wiring(draft, root);
    read_groups(draft, root);
    read_pools(draft, root);
    if (!problems.any()) root.attempt("files", [&] { check_python_devices(federation, loaded.catalog); });
    if (root.has("black_box") && !problems.any())
      federation.retention.black_box = read_black_box(root.child("black_box"), federation);
  }
  federation.files = problems.files();
  loaded.problems = problems.list();
  if (!problems.any()) loaded.federation = std::move(federation);
  return loaded;
}

}  // namespace

LoadedFederation load_federation(const fs::path& file, const Cluster& cluster, const Plan* stored) {
  return read([&] { return read_file(file, limits::toml_bytes); }, file, nullptr, cluster, stored);
}

LoadedFederation parse_federation(std::string_view text, const abi::Catalog& catalog, const Cluster& cluster,
                                  const fs::path& file, const Plan* stored) {
  return read([&] { return std::string{text}; }, file, &catalog, cluster, stored);
}

}  // namespace tw::config
