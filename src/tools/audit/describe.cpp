#include "audit/describe.hpp"

#include <fmt/core.h>

#include "base/printable.hpp"
#include "base/text.hpp"

namespace tw::audit {
namespace {

std::string shortfall(const Coverage& shard) {
  if (shard.last == 0) return "not checked, since these folders have none of its history";
  if (shard.first == 1 && shard.holes == 0 && shard.checked_after == Time::min()) {
    return fmt::format(
        "no stop completed, so {} arrivals could not be matched with what their senders committed",
        shard.messages_unchecked);
  }
  return fmt::format(
      "trimmed; entries {} to {} were read{}, and all after {} was checked; {} earlier messages were not",
      shard.first, shard.last, shard.holes == 0 ? "" : fmt::format(" with {} holes", shard.holes),
      tw::to_text(shard.checked_after), shard.messages_unchecked);
}

}  // namespace

std::string describe_gap(const Coverage& shard) {
  return fmt::format(
      "its history ends while overtaken messages are still to come, so {} arrivals could not be checked",
      shard.messages_unchecked);
}

std::string to_text(const Violation& violation) {
  const std::string entry = violation.entry == 0 ? "" : fmt::format(", entry {}", violation.entry);
  return fmt::format("P{}: shard {}{}: {}", static_cast<int>(violation.promise), violation.shard, entry,
                     printable(violation.text));
}

std::string to_text(const Findings& findings) {
  std::string text;
  for (ShardId id = 0; id < findings.shards.size(); ++id) {
    if (!findings.shards[id].whole())
      text += fmt::format("shard {}: {}\n", id,
                          findings.with_gaps.contains(id) ? describe_gap(findings.shards[id])
                                                          : shortfall(findings.shards[id]));
  }
  for (const std::string& caveat : findings.caveats) text += caveat + '\n';
  const bool whole = text.empty();
  for (ShardId id = 0; id < findings.shards.size(); ++id) {
    if (const std::uint64_t count = findings.shards[id].overrunning; count > 0)
      text += fmt::format("shard {}: overruns still going on where its history ends: {}\n", id, count);
    if (const std::uint64_t count = findings.shards[id].missed_by_spares; count > 0)
      text += fmt::format("shard {}: messages dropped by spares that were not in use: {}\n", id, count);
    if (const std::uint64_t count = findings.shards[id].messages_cut; count > 0)
      text += fmt::format("shard {}: messages dropped for readers that allow a gap: {}\n", id, count);
  }
  for (const Violation& violation : findings.violations.first) text += to_text(violation) + '\n';
  return text + fmt::format("{} violations in {} messages ({}); {} still pending\n",
                            findings.violations.count, findings.messages_checked(),
                            whole ? "the whole history" : "part of the history", findings.pending);
}

nlohmann::ordered_json to_json(const Findings& findings) {
  nlohmann::ordered_json json{{"messages_checked", findings.messages_checked()},
                              {"violations", findings.violations.count},
                              {"pending", findings.pending},
                              {"first_violations", nlohmann::ordered_json::array()},
                              {"shards", nlohmann::ordered_json::array()}};
  for (const Violation& violation : findings.violations.first)
    json["first_violations"].push_back(to_text(violation));
  if (!findings.caveats.empty()) json["caveats"] = findings.caveats;
  for (const Coverage& shard : findings.shards) {
    nlohmann::ordered_json covered{{"whole", shard.whole()},
                                   {"first_entry", shard.first},
                                   {"last_entry", shard.last},
                                   {"holes", shard.holes},
                                   {"messages_checked", shard.messages_checked},
                                   {"messages_unchecked", shard.messages_unchecked},
                                   {"overrunning", shard.overrunning}};
    if (shard.missed_by_spares > 0) covered["dropped_by_spares"] = shard.missed_by_spares;
    if (shard.messages_cut > 0) covered["dropped_in_gaps"] = shard.messages_cut;
    if (shard.checked_after != Time::min()) covered["checked_after_ns"] = shard.checked_after.count();
    json["shards"].push_back(std::move(covered));
  }
  return json;
}

}  // namespace tw::audit
