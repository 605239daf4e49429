#include "base/error.hpp"
#include "c_header/header.hpp"
#include "cli/planning_options.hpp"
#include "config/load.hpp"
#include "directory/directory.hpp"

namespace tw::cli {
namespace {

struct TypesOptions {
  PlanningOptions planning;
  std::vector<std::string> ports;
};

void print_types(const TypesOptions& options) {
  const config::Prepared prepared = config::prepare(options.planning.file, cluster_of(options.planning));
  const protocol::Answer answer =
      directory::Directory{prepared.plan}.answer(protocol::FindPorts{options.ports, true});
  if (const auto* unknown = std::get_if<protocol::Unknown>(&answer)) throw Error("{}", unknown->reason);
  const auto& found = std::get<protocol::Ports>(answer);
  std::vector<c_header::Port> ports;
  ports.reserve(found.ports.size());
  for (const protocol::PortEntry& port : found.ports)
    ports.push_back({port.name, found.schemas.at(port.schema), found.facts.at(port.schema)});
  fmt::print("{}", c_header::header_for(ports));
}

}  // namespace

void add_types(CLI::App& app) {
  const auto options = std::make_shared<TypesOptions>();
  CLI::App& command = *app.add_subcommand("types", "Print the structs of some ports' messages, for a client");
  add_file_options(command, options->planning);
  command.add_option("ports", options->ports, "Ingress ports and outputs, such as pose or guard.brake")
      ->required();
  command.add_flag("--c")->description("Print a header for C")->required();
  command.footer(R"(Example: tagwarden types --c port.toml pose guard.brake > messages.h

Exit codes: 0 it was printed; 1 the files have problems, or no port has that name.)");
  command.callback([options] { print_types(*options); });
}

}  // namespace tw::cli
