#include "cli/black_boxes.hpp"
#include "os/system_clock.hpp"

namespace tw::cli {
namespace {

struct MarkOptions {
  ConnectOptions connect;
  std::optional<WallTime> at;
  std::string note;
};

void mark(const MarkOptions& options) {
  constexpr std::size_t longest_note = 1000;
  if (options.note.size() > longest_note) throw Error("a note may have {} bytes", longest_note);
  // The slack is for clocks that differ.
  if (options.at > os::wall_time() + std::chrono::minutes{1})
    throw Error("--at: {} is in the future. Check the date and the zone", wall_text(*options.at));
  const black_box::AddMark request{{options.at.value_or(os::wall_time()), options.note}};
  const std::vector<black_box::Source> nodes = black_boxes_of(options.connect);
  std::size_t marked = 0;
  std::size_t recorders = nodes.size();
  WallSpan kept;
  for (const black_box::Source& node : nodes) {
    try {
      const std::optional<WallSpan> span = node.ask(request);
      kept = span.value_or(kept);
      span ? ++marked : --recorders;
    } catch (const std::runtime_error& error) {
      remark(fmt::format("{}: {}", node.name, error.what()));
    }
  }
  if (marked == 0) throw Error("no node has taken the mark");
  fmt::print("marked {} on {} of {} nodes, which keep what they have from {} to {}\n",
             wall_text(request.mark.at), marked, recorders, wall_text(kept.from), wall_text(kept.to));
  if (marked < recorders) throw CLI::RuntimeError(exit_unavailable);
}

}  // namespace

void add_mark(CLI::App& app) {
  const auto options = std::make_shared<MarkOptions>();
  CLI::App& command = *app.add_subcommand("mark", "Have the black box keep the time around one moment");
  command.add_option("note", options->note, "What happened; `history` shows it");
  add_wall_time(command, "--at", "Such as 14:03:05 or '2min ago' [now]",
                [options](WallTime time) { options->at = time; });
  options->connect.add_to(command, "30s", "How long to wait for each answer");
  command.footer(R"(Example: tagwarden mark 'near miss at berth 4' --at '2min ago' --cluster cluster.toml

Exit codes: 0 marked; 1 an error; 2 some node has not taken the mark.)");
  set_client_callback(command, [options] { mark(*options); });
}

}  // namespace tw::cli
