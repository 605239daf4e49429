#include <fmt/format.h>

#include <fstream>
#include <mutex>

#include "base/printable.hpp"
#include "base/scratch_directory.hpp"
#include "base/text.hpp"
#include "cli/arithmetic.hpp"
#include "cli/look_back.hpp"

namespace tw::cli {
namespace {

using replay::Rerun;

constexpr std::size_t differences_shown = 20;

struct ReplayCommandOptions {
  PastOptions past;
  bool json = false;
};

using Line = audit::Listing::Json;

/// Names each field that differs, with both its values.
void describe_change(const std::string& path, const Line& was, const Line& would_be,
                     std::vector<std::string>& out) {
  if (!was.is_object() || !would_be.is_object()) {
    const auto text = [](const Line& value) { return value.is_null() ? "absent" : json_line(value); };
    if (text(was) != text(would_be))
      out.push_back(fmt::format("{} was {}, would be {}", path, text(was), text(would_be)));
    return;
  }
  Line either = was;
  either.update(would_be);
  for (const auto& field : either.items()) {
    const std::string& name = field.key();
    describe_change(path.empty() ? name : fmt::format("{}.{}", path, name), was.value(name, Line()),
                    would_be.value(name, Line()), out);
  }
}

/// The decisions that differ. There may be millions, from several shards at once, so they wait in files.
class Changes {
 public:
  explicit Changes(bool as_json) : as_json_(as_json) {}

  void add(ShardId shard, const Line& line) {
    const bool is_lack = line.at("kind") == "lack";
    const std::string text = as_json_ || is_lack ? json_line(line) : in_words(line);
    const std::scoped_lock lock{mutex_};
    if (is_lack) return lacks_.push_back(line);
    if (!scratch_) scratch_.emplace();
    std::fstream& file = files_[shard];
    if (!file.is_open()) file.open(scratch_->path() / std::to_string(shard), std::ios::in | std::ios::app);
    file << text << '\n';
    ++count_;
  }

  void print() {
    std::size_t printed = 0;
    for (auto& [shard, file] : files_) {
      file.seekg(0);
      for (std::string line; std::getline(file, line) && !file.eof(); ++printed)
        as_json_ ? fmt::print("{}{}", printed == 0 ? "" : ",", line) : fmt::print("{}\n", printable(line));
    }
    if (printed != count_)
      throw Error("the temporary folder has no room for all {} changed decisions", count_);
  }

  [[nodiscard]] std::size_t count() const { return count_; }
  [[nodiscard]] const Line& lacks() const { return lacks_; }

 private:
  static std::string in_words(const Line& line) {
    std::vector<std::string> fields;
    describe_change({}, line.at("wrote"), line.at("would_write"), fields);
    const Tag tag{Time{line.at("tag").at("time_ns").get<Time::rep>()}, line.at("tag").at("microstep")};
    const std::string holder = line.value("holder", "");
    return fmt::format("{} at {}: {} ({}{}{})", line.value("federate", ""), to_text(tag),
                       fmt::join(fields, "; "), holder, holder.empty() ? "" : ", ", line.value("time", ""));
  }

  bool as_json_;
  std::mutex mutex_;
  std::optional<ScratchDirectory> scratch_;
  std::map<ShardId, std::fstream> files_;
  std::size_t count_ = 0;
  Line lacks_ = Line::array();
};

void print(const replay::Outcome& outcome, Changes& changes) {
  changes.print();
  if (changes.count() > 0) fmt::print("{} decisions would change\n\n", changes.count());
  for (std::size_t shown = 0; shown < std::min(outcome.differences.size(), differences_shown); ++shown) {
    const replay::Difference& difference = outcome.differences[shown];
    fmt::print("{} at {}: {}\n", difference.name, to_text(difference.tag), printable_lines(difference.how));
  }
  for (const replay::Difference& end : outcome.cut_short)
    fmt::print("{} was not compared after {}: {}\n", end.name, to_text(end.tag), printable_lines(end.how));
  if (outcome.count(Rerun::not_at_all) > 0)
    fmt::print("{} federates were not rerun: these folders hold no snapshot of them\n",
               outcome.count(Rerun::not_at_all));
  if (outcome.not_compared > 0)
    fmt::print("{} steps were not compared: the record has no snapshot before them\n", outcome.not_compared);
  fmt::print(
      "{} of {} federates differ ({} rerun from the start, {} from a snapshot); {} steps, {} messages "
      "compared\n",
      outcome.differences.size(), outcome.count(Rerun::from_start) + outcome.count(Rerun::from_snapshot),
      outcome.count(Rerun::from_start), outcome.count(Rerun::from_snapshot), outcome.steps, outcome.messages);
}

void print_json(const replay::Outcome& outcome, Changes& changes) {
  using Json = nlohmann::ordered_json;
  const auto listed = [](const std::vector<replay::Difference>& differences) {
    Json all = Json::array();
    for (const replay::Difference& each : differences)
      all.push_back({{"federate", each.name}, {"tag", tag_json(each.tag)}, {"how", each.how}});
    return all;
  };
  fmt::print("{{\"changes\":[");
  changes.print();
  const std::string rest = json_line(Json{{"differences", listed(outcome.differences)},
                                          {"cut_short", listed(outcome.cut_short)},
                                          {"lacks", changes.lacks()},
                                          {"from_start", outcome.count(Rerun::from_start)},
                                          {"from_snapshot", outcome.count(Rerun::from_snapshot)},
                                          {"not_rerun", outcome.count(Rerun::not_at_all)},
                                          {"without_code", outcome.count(Rerun::without_code)},
                                          {"not_compared", outcome.not_compared},
                                          {"steps", outcome.steps},
                                          {"messages", outcome.messages}});
  fmt::print("],{}\n", rest.substr(1));
}

void replay_history(const ReplayCommandOptions& options) {
  const PastOptions& past = options.past;
  compute_as_in(past.folders);
  Changes changes{options.json};
  Look look{.compares = true,
            .list = [&](ShardId shard, WallTime, const Line& line) { changes.add(shard, line); }};
  if (!past.modules.empty()) look.kinds = {"decision"};
  const replay::Outcome outcome = look_back(past, look);
  options.json ? print_json(outcome, changes) : print(outcome, changes);
  if (outcome.count(Rerun::without_code) > 0) {
    throw Error(
        "{} federates could not be rerun: these folders lack code that they ran. Give it with --module",
        outcome.count(Rerun::without_code));
  }
  if (outcome.steps == 0 && outcome.differences.empty() && (past.is_narrow() || outcome.not_compared > 0))
    throw Error("no step of those federates could be rerun in that time");
  if (outcome.differences.empty() && !past.modules.empty() && past.span.to != forever)
    remark("a C++ state is compared only at snapshots, so a change in it may show only with a later --to");
  if (!outcome.differences.empty() ||
      outcome.count(Rerun::from_start) + outcome.count(Rerun::from_snapshot) == 0)
    throw CLI::RuntimeError(1);
}

}  // namespace

void add_replay(CLI::App& app) {
  const auto options = std::make_shared<ReplayCommandOptions>();
  CLI::App& command =
      *app.add_subcommand("replay", "Rerun federates from a stored history and compare bytes");
  options->past.add_to(command);
  command.add_flag("--json", options->json, "Print the differences and the counts as JSON");
  command.footer(R"(Example: tagwarden replay tagwarden-data --module build/port.so --federate ledger

Exit codes: 0 every byte is the same; 1 a federate differs, no step could be rerun, or an error; 2 the
federation is out of reach.)");
  set_client_callback(command, [options] { replay_history(*options); });
}

}  // namespace tw::cli
