// Work from before the stop belongs to the params and the code of that time. Its result must not depend on
// whether some client happened to be silent at the stop.

#include <algorithm>

#include "change/compare.hpp"
#include "change/crossing.hpp"
#include "change/params.hpp"
#include "module/load.hpp"

namespace tw::change {
namespace {

/// Tardy messages count, since their handlers have yet to run.
bool holds_work_through(const history::Snapshot& snapshot, Tag stop) {
  return next_event(snapshot) <= stop || std::ranges::any_of(snapshot.inputs, [&](const auto& input) {
           return !input.queue.empty() && input.queue.front().tag <= stop;
         });
}

std::optional<CodeId> find_lost_code(const history::Snapshot& heir, const EarlierCode& earlier) {
  for (const history::CodeSpan& span : heir.code_spans) {
    if (span.code != heir.code && !earlier.is_at_hand(span.code)) return span.code;
  }
  return std::nullopt;
}

/// One that is behind has yet to run tags that belong to the params from before an `apply`.
bool has_other_params_left(const Crossing& crossing, FederateId was, FederateId is) {
  const Bytes& params = crossing.after.federate(is).params;
  const Placement place = crossing.before.plan().placements[was];
  const SavedShard& shard = crossing.still.shards[place.shard];
  const std::optional<history::OwnSettings>& own = shard.federates[place.federate].settings;
  if (shard.tables.settings.hold &&
      std::ranges::count(shard.tables.settings.hold->federates, place.federate) > 0)
    return true;
  const auto is_other = [&](const history::NextParams& next) { return next.params != params; };
  return own && !own->next.empty() && !crossing.heir(is).settings &&
         ((own->params != params && own->next.front().from != history::at_once) ||
          std::ranges::any_of(own->next, is_other));
}

/// Empty if it would do the same as before.
std::string alteration_of(const Crossing& crossing, const abi::Catalog& code, FederateId was, FederateId is) {
  const abi::TypeInfo& type = crossing.after.type(is);
  if (!compare(crossing.before.type(was), type).empty()) return "other code";
  const Bytes& params = crossing.after.federate(is).params;
  if (const Bytes& old = crossing.before.federate(was).params; old != params) {
    const ParamDifference first = params_differences(type.params, old, params).front();
    return fmt::format("other params ({} {:.60} -> {:.60})", first.setting, first.before, first.after);
  }
  if (has_other_params_left(crossing, was, is)) return "other params";
  if (type.kind != abi::Kind::federate) return {};              // The log names no other code.
  if (crossing.heir(is).state_version == never_ran) return {};  // Neither code can start it.
  const module::Source* source = module::source_of(*code.find(type.name));
  const history::Snapshot& saved = crossing.still.snapshot(crossing.before, was);
  const auto is_same = [&](const history::CodeSpan& span) { return source->is_named(span.code); };
  if (source == nullptr || !crossing.heir(is).code_spans.empty() ||
      (source->is_named(saved.code) && std::ranges::all_of(saved.code_spans, is_same)))
    return {};
  return saved.code == unknown_code ? "code that is not known to be the same"
                                    : "other code than " + code_name(saved.code);
}

}  // namespace

std::vector<bool> find_backlogs(const Crossing& crossing) {
  std::vector<FederateId> holders;
  for (FederateId is = 0; is < crossing.after.size(); ++is) {
    const FederateId was = crossing.lineage.predecessor(is);
    if (holds_work_through(crossing.heir(is), crossing.still.left_through(was))) holders.push_back(is);
  }
  std::vector<bool> found = crossing.after.descendants(std::move(holders));
  for (const ShardSpec& shard : crossing.after.plan().shards) {
    for (const Owed& owed : crossing.heirs[shard.id].owed) found[shard.federates[owed.federate].id] = true;
  }
  return found;
}

void list_unsent_backlogs(const Crossing& crossing) {
  const Atlas& before = crossing.before;
  std::vector<FederateId> holders;
  for (FederateId was = 0; was < before.size(); ++was) {
    if (holds_work_through(crossing.still.snapshot(before, was), crossing.still.left_through(was)))
      holders.push_back(was);
  }
  const std::vector<bool> may_send = before.descendants(std::move(holders));
  for (FederateId was = 0; was < before.size(); ++was) {
    if (!may_send[was]) continue;
    const FederateId is = crossing.successor(was);
    std::vector<bool> stays(before.sources(was).size());
    for (std::uint32_t input = 0; is != none && input < crossing.after.sources(is).size(); ++input) {
      if (const std::uint32_t old = crossing.lineage.old_inputs(is)[input]; old != none)
        stays[old] =
            before.sources(was)[old].delay.apply({}) == crossing.after.sources(is)[input].delay.apply({});
    }
    for (std::uint32_t old = 0; old < stays.size(); ++old) {
      if (stays[old] || !may_send[before.sources(was)[old].sender]) continue;
      crossing.review.losses.push_back(
          {Saved::messages, before.federate(was).name, 0,
           fmt::format("{} is gone or has another delay, and its sender still has work from before the stop",
                       before.connection_name(was, old))});
    }
  }
}

void guard_backlogs(const Crossing& crossing, const abi::Catalog& code, const std::set<std::string>& allowed,
                    const EarlierCode& earlier) {
  const std::vector<bool> backlogs = find_backlogs(crossing);
  for (FederateId is = 0; is < crossing.after.size(); ++is) {
    const FederateId was = crossing.lineage.predecessor(is);
    if (was == none || !backlogs[is]) continue;
    const std::string& name = crossing.before.federate(was).name;
    if (const std::optional<CodeId> lost = find_lost_code(crossing.heir(is), earlier)) {
      crossing.review.obstacles.push_back(fmt::format(
          "{0} still has work that may belong to the code {1}, which {2}. To do all its work with the "
          "present code and params, give --apply-to-backlog '{0}'",
          name, code_name(*lost),
          crossing.review.restores ? "this backup lacks" : "no node has in its code/"));
    }
    const std::string alteration = alteration_of(crossing, code, was, is);
    if (alteration.empty() || allowed.contains(name)) continue;
    crossing.review.obstacles.push_back(
        fmt::format("{0} still has work from before the stop, or a sender has, and it would do that with "
                    "{1}. {2}, or accept that with --apply-to-backlog '{0}'",
                    name, alteration,
                    crossing.review.restores ? "Restore it with the files of that time"
                                             : "Let it catch up with the old files first"));
  }
}

}  // namespace tw::change
