#include "change/change.hpp"
#include "base/printable.hpp"

#include <nlohmann/json.hpp>

#include "base/json.hpp"
#include "cli/arithmetic.hpp"
#include "cli/drop_options.hpp"
#include "cli/run_options.hpp"
#include "node/create.hpp"

namespace tw::cli {
namespace {

namespace fs = std::filesystem;
using Json = nlohmann::ordered_json;

constexpr int exit_refused = 2;

struct Arguments {
  change::Options options{.progress = [](const std::string& line) { fmt::print(stderr, "{}\n", line); }};
  fs::path data;
  fs::path folder;
  fs::path out;
  fs::path pack;
  std::vector<fs::path> exports;
  std::string name;
  bool json = false;
};
using Shared = std::shared_ptr<Arguments>;

void tell(const Arguments& arguments, const Json& json, const std::string& text) {
  fmt::print("{}", arguments.json ? json_line(json) + "\n" : printable_lines(text));
}

void conclude(const Arguments& arguments, const change::Review& review, Json json, const std::string& next) {
  std::string text = change::to_text(review);
  if (!review.refused() && !review.edits.empty())
    text += review.made ? next : "This was a dry run. Nothing was changed.\n";
  json.update(change::to_json(review));
  tell(arguments, json, text);
  if (review.refused()) throw CLI::RuntimeError(exit_refused);
}

/// It may have been given before the subcommand's name.
void refuse_dry_run(const Arguments& arguments) {
  if (arguments.options.dry_run) throw Error("install and cancel have no dry run");
}

void add_json(CLI::App& command, Arguments& arguments) {
  command.add_flag("--json", arguments.json, "Print JSON");
}

void add_old_module(CLI::App& command, change::Options& options) {
  command
      .add_option("--old-module", options.old_modules,
                  "Each module that last ran. Only a federate that has no snapshot at the stop needs it")
      ->allow_extra_args(false)
      ->type_name("FILE");
}

/// What is asked for, whether in place or from exports. Returns the option of the cluster file.
CLI::Option* add_wishes(CLI::App& command, Arguments& arguments) {
  change::Options& options = arguments.options;
  command.add_flag("--dry-run", options.dry_run, "Try it all, migrations too, and list what would change");
  add_drop_options(command, options.drops);
  add_backlog_option(command, options.drops);
  command
      .add_option("--without", options.without,
                  "Do without the folder of this node, which is lost; may be repeated")
      ->type_name("NODE")
      ->allow_extra_args(false);
  add_json(command, arguments);
  return command.add_option("--cluster", options.cluster, "The new cluster file [as before]")
      ->type_name("FILE");
}

void add_export(CLI::App& parent, const Shared& arguments) {
  CLI::App& command = *parent.add_subcommand(
      "export", "On each host: freeze a stopped node's folder, and write what it has saved");
  command.add_option("folder", arguments->folder, "The node's data folder")->required()->type_name("DIR");
  command.add_option("--out", arguments->out, "The file to write")->required()->type_name("FILE");
  command.add_flag("--dry-run", arguments->options.dry_run,
                   "Freeze nothing. The file serves only for a dry run of combine");
  add_old_module(command, arguments->options);
  add_json(command, *arguments);
  command.footer(
      "Example: tagwarden change export tagwarden-data/quay --out quay.export\n"
      "Exit codes: 0 written; 1 an error.");
  command.callback([arguments] {
    compute_as_in(arguments->folder);
    change::export_folder(arguments->folder, arguments->out, arguments->options);
    const bool frozen = !arguments->options.dry_run;
    tell(*arguments, {{"file", arguments->out.string()}, {"frozen", frozen}},
         fmt::format("Wrote {}.{}\n", arguments->out.string(),
                     frozen ? " The node will not start until the change is installed or cancelled." : ""));
  });
}

void add_combine(CLI::App& parent, const Shared& arguments) {
  CLI::App& command =
      *parent.add_subcommand("combine", "Anywhere, once: make the new shards from every node's export");
  command.add_option("file", arguments->options.federation, "The new federation file")
      ->required()
      ->type_name("FILE");
  command.add_option("exports", arguments->exports, "The nodes' exports")->required()->type_name("FILE");
  command.add_option("--out", arguments->out, "The folder to write the change to")->type_name("DIR");
  add_wishes(command, *arguments);
  command.footer(
      "Example: tagwarden change combine port.toml *.export --out change-1\n"
      "Exit codes: 0 it is written, would work or changes nothing; 1 an error; 2 refused.");
  command.callback([arguments] {
    if (arguments->out.empty() && !arguments->options.dry_run) throw CLI::RequiredError("--out");
    os::use_plain_math();
    const change::Combined combined = change::combine(arguments->exports, arguments->out, arguments->options);
    const std::string ticket = node::to_ticket(combined.identity);
    conclude(*arguments, combined.review, {{"ticket", combined.review.made ? Json(ticket) : Json{}}},
             fmt::format("Copy {} to each host, and run `tagwarden change install` there.\nThe ticket for "
                         "`init --replace` is now {}\n",
                         arguments->out.string(), ticket));
  });
}

void add_install(CLI::App& parent, const Shared& arguments) {
  CLI::App& command = *parent.add_subcommand(
      "install", "On each host, old or new: give the node its new shards, or retire it");
  command.add_option("change", arguments->pack, "The folder that combine wrote")
      ->required()
      ->type_name("DIR");
  command.add_option("--name", arguments->name, "The node's name in the cluster file")
      ->required()
      ->type_name("NODE");
  command.add_option("--data", arguments->data, "The folder that holds the node's folder [tagwarden-data]")
      ->type_name("DIR");
  add_json(command, *arguments);
  command.footer(
      "Example: tagwarden change install change-1 --name quay\n"
      "Exit codes: 0 installed, now or before, or retired; 1 an error.");
  command.callback([arguments] {
    refuse_dry_run(*arguments);
    constexpr std::array outcomes{"installed", "already installed", "retired"};
    const char* outcome = outcomes.at(static_cast<std::size_t>(
        change::install(arguments->pack, arguments->data / arguments->name, arguments->name)));
    tell(*arguments, {{"node", arguments->name}, {"outcome", outcome}},
         fmt::format("{}: {}\n", arguments->name, outcome));
  });
}

void add_cancel(CLI::App& parent, const Shared& arguments) {
  CLI::App& command = *parent.add_subcommand(
      "cancel", "Let frozen nodes run as they were. Only if no node has installed the change");
  command.add_option("folder", arguments->folder, "A node's data folder, or one that holds nodes' folders")
      ->required()
      ->type_name("DIR");
  add_json(command, *arguments);
  command.footer(
      "Example: tagwarden change cancel tagwarden-data/quay\n"
      "Exit codes: 0 done; 1 an error.");
  command.callback([arguments] {
    refuse_dry_run(*arguments);
    const std::size_t thawed = change::cancel(arguments->folder);
    tell(*arguments, {{"thawed", thawed}}, fmt::format("Thawed {} folders.\n", thawed));
  });
}

}  // namespace

void add_change(CLI::App& app) {
  const auto arguments = std::make_shared<Arguments>();
  change::Options& options = arguments->options;
  CLI::App& command = *app.add_subcommand(
      "change", "Carry a stopped federation over to edited files, other nodes or new code");
  command.footer(
      "With a file, it changes every node's folder under --data. Where each host has its own folder, use\n"
      "export, combine and install. Any of them may be run again after a crash.\n"
      "Example: tagwarden change port.toml --nodes 5 --dry-run\n"
      "Exit codes: 0 it is done, would work or changes nothing; 1 an error; 2 refused, and nothing was "
      "changed.");
  command.require_subcommand(0, 1);
  CLI::Option* file = add_federation_options(command, options.federation, arguments->data)->required(false);
  CLI::Option* cluster = add_wishes(command, *arguments);
  add_shape_options(command, options, cluster);
  add_old_module(command, options);
  add_export(command, arguments);
  add_combine(command, arguments);
  add_install(command, arguments);
  add_cancel(command, arguments);
  command.callback([arguments, file, &command] {
    if (!command.get_subcommands().empty()) return;
    if (file->empty()) throw CLI::RequiredError("a federation file or a subcommand");
    os::use_plain_math();
    const change::Review review = change::change_in_place(arguments->data, arguments->options);
    conclude(*arguments, review, Json::object(),
             fmt::format("Changed. The history until now is in {}; delete it when you no longer need it.\n",
                         folder::earlier_generation(arguments->data / "*", review.generation - 1).string()));
  });
}

}  // namespace tw::cli
