#include "folder/pack.hpp"

#include "cli/command.hpp"
#include "config/load.hpp"
#include "os/arithmetic.hpp"

namespace tw::cli {
namespace {

struct PackCommandOptions {
  std::filesystem::path federation;
  std::filesystem::path cluster;
  std::filesystem::path out;
};

}  // namespace

void add_pack(CLI::App& app) {
  const auto options = std::make_shared<PackCommandOptions>();
  CLI::App& command =
      *app.add_subcommand("pack", "Plan a federation once, and write its modules and each node's part of it");
  command.add_option("file", options->federation, "The federation file")->required()->type_name("FILE");
  command.add_option("--cluster", options->cluster, "The cluster file")->required()->type_name("FILE");
  command.add_option("--out", options->out, "The folder to write to")->required()->type_name("DIR");
  command.footer(R"(Example: tagwarden pack port.toml --cluster cluster.toml --out pack

Exit codes: 0 written; 1 an error.)");
  command.callback([options] {
    os::use_plain_math();
    const config::Prepared prepared =
        config::prepare(options->federation, config::read_cluster(options->cluster));
    folder::Packer{prepared.plan, folder::modules_of(prepared.catalog)}.write(options->out);
  });
}

}  // namespace tw::cli
