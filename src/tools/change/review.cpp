#include "change/review.hpp"

#include <nlohmann/json.hpp>

#include "base/error.hpp"
#include "base/json.hpp"
#include "base/text.hpp"

namespace tw::change {
namespace {

const char* word_for(Saved what) { return what == Saved::state ? "state" : "messages"; }

void add_section(std::string& text, std::string_view heading, const std::vector<std::string>& lines) {
  constexpr std::size_t most = 8;
  if (lines.empty()) return;
  text += fmt::format("{} ({}):\n", heading, lines.size());
  for (std::size_t line = 0; line < std::min(most, lines.size()); ++line)
    text += fmt::format("  {}\n", lines[line]);
  if (lines.size() > most) text += fmt::format("  and {} more, which --json lists\n", lines.size() - most);
}

std::vector<std::string> describe_losses(const Review& review, bool allowed) {
  std::vector<std::string> lines;
  for (const Loss& loss : review.losses) {
    if (loss.allowed != allowed) continue;
    const std::string count = loss.messages == 0 ? "" : fmt::format("{} ", loss.messages);
    std::string line = loss.what == Saved::state
                           ? fmt::format("the state of {}: {}", loss.name, loss.reason)
                           : fmt::format("{}messages for {}: {}", count, loss.name, loss.reason);
    if (!allowed) line += fmt::format(" (--drop-{} '{}')", word_for(loss.what), loss.name);
    lines.push_back(std::move(line));
  }
  return lines;
}

}  // namespace

bool Review::refused() const {
  return !unclean.empty() || !obstacles.empty() || !std::ranges::all_of(losses, &Loss::allowed);
}

std::vector<std::string> Review::refusals() const {
  std::vector<std::string> all = unclean;
  all.insert(all.end(), obstacles.begin(), obstacles.end());
  for (const std::string& loss : describe_losses(*this, false)) all.push_back("it would lose " + loss);
  return all;
}

std::vector<std::string> Review::allowed_losses() const { return describe_losses(*this, true); }

std::string to_text(const Review& review) {
  std::string text;
  std::map<std::string, std::vector<std::string>> kinds;
  for (const Edit& edit : review.edits)
    kinds[edit.kind].push_back(edit.detail.empty() ? edit.name : edit.name + ": " + edit.detail);
  for (const auto& [kind, lines] : kinds) add_section(text, kind, lines);
  add_section(text, "dropped, as asked", review.allowed_losses());
  add_section(text, "would be lost, unless asked for by name", describe_losses(review, false));
  add_section(text, "in the way", review.obstacles);
  add_section(text, review.restores ? "wrong with the backup" : "not stopped cleanly", review.unclean);
  if (!review.unclean.empty() && !review.restores) {
    text +=
        "Start the federation with the files and the module that it last ran with, let it catch up, and stop "
        "it.\n";
  }
  if (review.refused()) return text + "Refused. Nothing was changed.\n";
  if (review.edits.empty() && !review.restores)
    return "The files match the stored federation, so there is nothing to change.\n";
  const Kept& kept = review.kept;
  add_section(
      text,
      "keep their earlier code and params for work from before the stop, unless named in --apply-to-backlog",
      kept.earlier_bindings);
  return text +
         fmt::format(
             "kept {}:\n  {} states, {} of them migrated; {} scheduled actions; {} in "
             "quarantine\n"
             "  {} messages for federates, {} for durable subscribers and {} for sinks; {} client sessions\n",
             review.running
                 ? "from the last snapshots, since it is running"
                 : (review.restores ? "from the backup at " : "from the stop at ") + tw::to_text(review.stop),
             kept.states, kept.migrated, kept.actions, kept.quarantined, kept.queued_messages,
             kept.subscriber_messages, kept.sink_messages, kept.sessions);
}

nlohmann::ordered_json to_json(const Review& review) {
  using Json = nlohmann::ordered_json;
  Json edits = Json::array();
  for (const Edit& edit : review.edits)
    edits.push_back({{"kind", edit.kind}, {"name", edit.name}, {"detail", edit.detail}});
  Json losses = Json::array();
  for (const Loss& loss : review.losses) {
    losses.push_back({{"what", word_for(loss.what)},
                      {"name", loss.name},
                      {"messages", loss.messages},
                      {"reason", loss.reason},
                      {"allowed", loss.allowed}});
  }
  const Kept& kept = review.kept;
  return {{"refused", review.refused()},
          {"made", review.made},
          {"generation", review.generation},
          {"running", review.running},
          {"stop", review.running ? Json{} : Json(tag_json(review.stop))},
          {"edits", std::move(edits)},
          {"losses", std::move(losses)},
          {"unclean", review.unclean},
          {"obstacles", review.obstacles},
          {"kept",
           {{"states", kept.states},
            {"migrated", kept.migrated},
            {"queued_messages", kept.queued_messages},
            {"actions", kept.actions},
            {"subscriber_messages", kept.subscriber_messages},
            {"sink_messages", kept.sink_messages},
            {"sessions", kept.sessions},
            {"quarantined", kept.quarantined},
            {"earlier_bindings", kept.earlier_bindings}}}};
}

}  // namespace tw::change
