#include "cli/command.hpp"
#include "gather/summary.hpp"

namespace tw::cli {

void add_sum_up(CLI::App& app) {
  struct Options {
    std::filesystem::path folder;
    std::filesystem::path out;
  };
  const auto options = std::make_shared<Options>();
  CLI::App& command =
      *app.add_subcommand("sum-up", "Check one node's history, and reduce it to a small file for merge");
  command.add_option("folder", options->folder, "The node's data folder")->required()->type_name("DIR");
  command.add_option("--out", options->out, "The file to write")->required()->type_name("FILE");
  command.footer(R"(Example: tagwarden sum-up tagwarden-data/quay --out quay.summary

Exit codes: 0 written, and `merge` gives the verdict; 1 an error.)");
  command.callback([options] { gather::save(gather::sum_up(options->folder), options->out); });
}

}  // namespace tw::cli
