#include "apply/subscribers.hpp"

#include <fmt/core.h>

#include <cmath>
#include <map>

#include "history/subscribers.hpp"

namespace tw::apply {
namespace {

using history::SubscriberEdit;
using ByName = std::map<std::string, SubscriberEdit>;

ByName subscribers_of(const Plan& plan, const std::vector<SubscriberEdit>& edits = {}) {
  ByName all;
  for (const ShardSpec& shard : plan.shards) {
    for (const SubscriberSpec& each : history::edited_subscribers(shard, edits)) {
      all.try_emplace(each.name, SubscriberEdit{each.name, {}, each.allowance})
          .first->second.outputs.push_back({shard.id, each.channel});
    }
  }
  return all;
}

std::string text_of(const Allowance& allowance) {
  const char* when_full = allowance.gaps ? "gap" : "stop";
  return allowance.bytes == 0 ? when_full
                              : fmt::format("{} at {}MiB", when_full, std::ldexp(allowance.bytes, -20));
}

}  // namespace

SubscriberEdits edit_subscribers(const Plan& stored, std::vector<SubscriberEdit> in_force,
                                 const Plan& wanted) {
  const ByName planned = subscribers_of(stored);
  ByName gone = subscribers_of(stored, in_force);
  SubscriberEdits result{std::move(in_force)};
  const auto edit_of = [&](const SubscriberEdit& subscriber) -> SubscriberEdit& {
    const auto found = std::ranges::find(result.edits, subscriber.name, &SubscriberEdit::name);
    if (found != result.edits.end()) return *found;
    return result.edits.emplace_back(planned.contains(subscriber.name) ? SubscriberEdit{subscriber.name}
                                                                       : subscriber);
  };
  for (const auto& [name, subscriber] : subscribers_of(wanted)) {
    const auto had = gone.extract(name);
    const bool is_same = had && had.mapped().allowance == subscriber.allowance;
    if (is_same && planned.contains(name)) continue;
    SubscriberEdit& edit = edit_of(subscriber);
    if (!edit.outputs.empty() && edit.outputs != subscriber.outputs) {
      result.rewired.push_back(name);
    } else if (!is_same) {
      edit.allowance = subscriber.allowance;
      edit.is_removed = false;
      result.differences.push_back(had ? Difference{"subscriber." + name, "when_full",
                                                    text_of(had.mapped().allowance), text_of(edit.allowance)}
                                       : Difference{"subscriber." + name, "added"});
    }
  }
  for (const auto& [name, subscriber] : gone) {
    edit_of(subscriber).is_removed = true;
    result.removed.push_back(name);
    result.differences.push_back({"subscriber." + name, "removed"});
  }
  return result;
}

std::optional<std::string> objection_to_subscribers(const Plan& stored, const history::Edition& in_force,
                                                    const Plan& wanted,
                                                    const std::vector<std::string>& may_drop) {
  const SubscriberEdits edit = edit_subscribers(stored, in_force.shared.subscribers, wanted);
  if (!edit.rewired.empty()) {
    return fmt::format(
        "the durable subscriber {} has read other outputs. Give it another name, or give --stop",
        edit.rewired.front());
  }
  // Only a stop can show that one is owed nothing: any input may be about to bring it a message.
  for (const std::string& name : edit.removed) {
    if (std::ranges::count(may_drop, name) > 0) continue;
    return fmt::format(
        "the durable subscriber {0} may be owed messages. Give --drop-messages '{0}' to remove it all the "
        "same, "
        "or --stop, which first checks that it has read them all",
        name);
  }
  return std::nullopt;
}

}  // namespace tw::apply
