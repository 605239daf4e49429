#include "cli/run_options.hpp"
#include "node/create.hpp"
#include "os/arithmetic.hpp"

namespace tw::cli {

void add_init(CLI::App& app) {
  const auto options = std::make_shared<node::InitOptions>();
  CLI::App& command = *app.add_subcommand("init", "Create a federation's data folders, and print its ticket");
  CLI::Option* file = add_federation_options(command, options->federation, options->data)->required(false);
  command
      .add_option(
          "--pack", options->pack,
          "In place of the file: a folder that pack wrote; with --replace, also another node's folder")
      ->type_name("DIR")
      ->excludes(file);
  command.add_option("--cluster", options->cluster, "The cluster file")->required()->type_name("FILE");
  command.add_option("--name", options->names, "A node to make the folder of; may be repeated [all]")
      ->type_name("NODE")
      ->allow_extra_args(false);
  CLI::Option* start_in = add_duration_option(command, "--start-in", options->start_in,
                                              "How far ahead tag 0 is [2s; 2min if some nodes are left out]");
  CLI::Option* join = command.add_option("--join", options->join, "Make more folders of a new federation")
                          ->type_name("TICKET")
                          ->excludes(start_in);
  command
      .add_option("--replace", options->replace,
                  "Make an empty folder to stand in for a lost one. With no file or --pack, it asks the "
                  "running nodes")
      ->type_name("TICKET")
      ->excludes(start_in, join)
      ->needs("--name");
  command.footer(R"(Example: tagwarden init port.toml --cluster cluster.toml --name quay --start-in 5min

Exit codes: 0 created; 1 an error.)");
  command.callback([options] {
    if (options->federation.empty() && options->pack.empty() && options->replace.empty())
      throw CLI::RequiredError("a federation file or --pack");
    os::use_plain_math();
    fmt::print("{}\n", node::to_ticket(node::init(*options)));
  });
}

}  // namespace tw::cli
