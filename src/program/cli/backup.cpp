#include <fmt/chrono.h>

#include "backup/restore.hpp"
#include "backup/take.hpp"
#include "base/printable.hpp"
#include "base/random.hpp"
#include "cli/connect.hpp"
#include "cli/drop_options.hpp"
#include "cli/run_options.hpp"
#include "cli/running_leaders.hpp"
#include "node/create.hpp"
#include "os/arithmetic.hpp"
#include "protocol/module_downloads.hpp"

namespace tw::cli {
namespace {

struct BackupOptions {
  ConnectOptions connect;
  std::filesystem::path file;
  std::string rate = "20MB";
  bool json = false;
};

struct RestoreOptions {
  change::Options change{.progress = remark};
  std::filesystem::path file;
  std::filesystem::path data;
  std::filesystem::path out;
  std::filesystem::path code_to;
  bool json = false;
};

/// Rounded down to the second.
std::string utc_of_backup(const backup::Head& head) {
  const auto time =
      std::chrono::floor<std::chrono::seconds>(Duration{head.identity.origin_ns} + head.whole_until());
  return fmt::format("{:%FT%TZ}", fmt::gmtime(time.count()));
}

nlohmann::ordered_json describe_backup(const backup::Head& head) {
  return {{"federation", head.identity.text()},
          {"tag", tag_json(head.tag())},
          {"whole_until_ns", head.whole_until().count()},
          {"whole_until", utc_of_backup(head)}};
}

std::string extent_of_backup(const backup::Head& head) {
  return fmt::format("all that was saved before {} ({}), and goes on from tag {}",
                     to_text(head.whole_until()), utc_of_backup(head), to_text(head.tag()));
}

backup::Head copy_generation(client::Operator& federation, backup::Writer& file, std::uint64_t rate,
                             Duration patience) {
  protocol::StoredPlan plan = federation.fetch_plan();
  backup::Head head{node::parse_ticket(plan.ticket), std::move(plan.file), federation.fetch_nodes().list};
  const Plan stored = folder::unpack<Plan>(head.plan, head.identity.plan_fingerprint, "the stored plan");
  const std::optional<Bytes> list = federation.download(std::string{protocol::module_list_download});
  if (!list) throw Unavailable("no backup was made: no node within reach has its list of modules");
  head.first_modules = from_bytes<folder::ModuleList>(*list).first;
  const auto fetch_code = [&](CodeId code) {
    const std::optional<Bytes> files =
        federation.download(std::string{folder::kept_code_prefix} + code_name(code));
    return files ? from_bytes<std::vector<folder::CodeBundle::File>>(*files)
                 : std::vector<folder::CodeBundle::File>{};
  };
  RunningLeaders leaders{federation};
  if (const auto trouble = backup::take(leaders, head, file,
                                        {.shards = stored.shards,
                                         .patience = patience,
                                         .bytes_per_second = rate,
                                         .draw = random_number,
                                         .fetch_code = fetch_code,
                                         .progress = remark,
                                         .is_outdated = [&] { return federation.is_outdated(); }}))
    throw Unavailable("no backup was made: " + *trouble);
  return head;
}

backup::Head copy_federation(const ConnectOptions& connect, backup::Writer& file, std::uint64_t rate) {
  while (true) {
    client::Operator federation = connect.as_operator();
    try {
      return copy_generation(federation, file, rate, connect.timeout());
    } catch (const std::runtime_error&) {
      if (!federation.is_outdated()) throw;
    }
    remark("the federation was stopped and changed meanwhile, so the backup begins again");
  }
}

void take_backup(const BackupOptions& options) {
  constexpr std::uint64_t least_rate = 1'000;
  const std::uint64_t rate = parse_size(options.rate);
  if (rate < least_rate) throw Error("--rate must be 1kB or more");
  backup::Writer file{options.file};
  const backup::Head head = copy_federation(options.connect, file, rate);
  const std::uint64_t bytes = file.finish();
  nlohmann::ordered_json json{{"file", options.file.string()}, {"bytes", bytes}};
  json.update(describe_backup(head));
  fmt::print("{}\n", options.json ? json_line(json)
                                  : fmt::format("Wrote {} ({:.1f} MB). It has {}.", options.file.string(),
                                                static_cast<double>(bytes) / 1e6, extent_of_backup(head)));
}

void unpack_backups_code(const RestoreOptions& options) {
  backup::Reader file{options.file};
  backup::unpack_code(file, options.code_to, remark);
  fmt::print("The backup's modules are in {}.\n", (options.code_to / folder::code_directory).string());
}

void restore_backup(const RestoreOptions& options) {
  os::use_plain_math();
  const auto [head, made] = backup::restore(options.file, options.data, options.out, options.change);
  const change::Review& review = made.review;
  const std::string ticket = node::to_ticket(made.identity);
  nlohmann::ordered_json json{{"backup", describe_backup(head)}, {"ticket", nullptr}};
  std::string text = change::to_text(review);
  if (review.made) {
    json["ticket"] = ticket;
    text += fmt::format("Restored as a new federation. It has {}.\n", extent_of_backup(head));
    if (!options.out.empty())
      text += fmt::format("Copy {} to each host, and run `tagwarden change install` there.\n",
                          options.out.string());
    text += fmt::format("The ticket for `init --replace` is now {}\n", ticket);
  } else if (!review.refused()) {
    text +=
        fmt::format("This was a dry run. The backup can be restored. It has {}.\n", extent_of_backup(head));
  }
  json.update(change::to_json(review));
  fmt::print("{}", options.json ? json_line(json) + "\n" : printable_lines(text));
  if (review.refused()) throw CLI::RuntimeError(2);
}

}  // namespace

void add_backup(CLI::App& app) {
  const auto options = std::make_shared<BackupOptions>();
  CLI::App& command = *app.add_subcommand("backup", "Save a running federation in one file");
  command.add_option("file", options->file, "The file to write")->required()->type_name("FILE");
  command.add_option("--rate", options->rate, "The most that it reads from the nodes in a second [20MB]")
      ->type_name("SIZE");
  command.add_flag("--json", options->json, "Print JSON");
  options->connect.add_to(command, "30s", "How long to go on trying while it gets nowhere");
  command.footer(
      "Example: tagwarden backup monday.backup --cluster cluster.toml\n\n"
      "Exit codes: 0 written; 1 an error; 2 a shard is unavailable. An earlier file is replaced only on 0.");
  set_client_callback(command, [options] { take_backup(*options); });
}

void add_restore(CLI::App& app) {
  const auto options = std::make_shared<RestoreOptions>();
  CLI::App& command = *app.add_subcommand("restore", "Make a new federation from a backup, on any cluster");
  command.add_option("backup", options->file, "The file that backup wrote")->required()->type_name("FILE");
  CLI::Option* file = add_federation_options(command, options->change.federation, options->data);
  allow_in_place_of(command, file,
                    command
                        .add_option("--code-to", options->code_to,
                                    "Restore nothing, but write the backup's modules to this folder")
                        ->type_name("DIR"));
  command
      .add_option("--out", options->out,
                  "Write a folder for `change install` on each host, in place of --data")
      ->type_name("DIR")
      ->excludes("--data");
  add_shape_options(
      command, options->change,
      command.add_option("--cluster", options->change.cluster, "The new cluster file [as before]")
          ->type_name("FILE"));
  command
      .add_flag("--dry-run", options->change.dry_run, "Check the backup and try it all, but write nothing")
      ->excludes("--code-to");
  add_drop_options(command, options->change.drops);
  add_backlog_option(command, options->change.drops);
  command.add_flag("--json", options->json, "Print JSON");
  command.footer(
      "Example: tagwarden restore monday.backup port.toml --nodes 5 --data restored\n\n"
      "Exit codes: 0 restored, or it would work; 1 an error, such as a damaged file; 2 the federation file "
      "does\n"
      "not fit, and nothing was written.");
  command.callback(
      [options] { (options->code_to.empty() ? restore_backup : unpack_backups_code)(*options); });
}

}  // namespace tw::cli
