#include "change/carry.hpp"

#include <set>

#include "base/ends.hpp"
#include "change/carry_names.hpp"
#include "change/compare.hpp"
#include "change/crossing.hpp"
#include "change/edited_rows.hpp"
#include "change/live_settings.hpp"
#include "config/select.hpp"
#include "folder/pack.hpp"
#include "module/conform.hpp"

namespace tw::change {
namespace {

std::set<std::string> expand(const Atlas& before, const std::vector<std::string>& patterns,
                             bool subscribers_too, const std::vector<std::string>& newcomers = {}) {
  std::set<std::string> subscribers;
  for (const ShardSpec& shard : before.plan().shards) {
    for (const SubscriberSpec& subscriber : shard.subscribers) subscribers.insert(subscriber.name);
  }
  std::vector<std::string> federates;
  for (FederateId id = 0; id < before.size() && !patterns.empty(); ++id)
    federates.push_back(before.federate(id).name);
  std::set<std::string> names;
  for (const std::string& pattern : patterns) {
    if (pattern == "*") throw Error("the federates must be named: \"*\" will not do");
    if (subscribers_too && subscribers.contains(pattern)) {
      names.insert(pattern);
      continue;
    }
    std::exception_ptr unknown;
    std::size_t matches = 0;
    // Apart, since new members would change what a range means among the old.
    for (const std::vector<std::string>* among : {&std::as_const(federates), &newcomers}) {
      try {
        for (const std::uint32_t id : config::select(*among, pattern)) names.insert((*among)[id]);
        ++matches;
      } catch (const Error&) {
        if (!unknown) unknown = std::current_exception();
      }
    }
    if (matches == 0) std::rethrow_exception(unknown);
  }
  return names;
}

std::vector<std::string> newcomers(const Lineage& lineage) {
  std::vector<std::string> names;
  for (FederateId is = 0; is < lineage.after.size(); ++is) {
    if (lineage.predecessor(is) == none) names.push_back(lineage.after.federate(is).name);
  }
  return names;
}

/// An input may hold a value that only its sender's code has a name for. The sender spells it in its own
/// style, so a reader that will agree with it is not held to that spelling.
Plan with_facts_of_senders(Plan plan, const Atlas& after) {
  std::map<std::string, Facts> heard;
  std::set<std::array<std::string_view, 5>> seen;
  const Atlas atlas{plan};
  const Lineage lineage{atlas, after};
  for (FederateId id = 0; id < atlas.size(); ++id) {
    const FederateId heir = lineage.successor(id);
    const std::string_view new_type = heir == none ? std::string_view{} : after.type(heir).name;
    for (const audit::Source& source : atlas.sources(id)) {
      const abi::TypeInfo& type = atlas.type(id);
      const abi::TypeInfo& sender = atlas.type(source.sender);
      const std::string& input = type.inputs[source.port].name;
      const std::string& output = sender.outputs[source.output].name;
      if (!seen.insert({type.name, new_type, input, sender.name, output}).second) continue;
      const std::span<const Fact> said = about(atlas.facts(source.sender), output);
      if (heir == none || disagreements(said, about(after.facts(heir), input)).empty()) continue;
      Facts sent;
      for (const Fact& fact : said) sent.push_back({input, fact.subject, fact.sense});
      heard[type.name] = with_other_subjects(heard[type.name], sent);
    }
  }
  for (ShardSpec& shard : plan.shards) {
    for (std::size_t type = 0; type < shard.facts.size(); ++type)
      shard.facts[type] = with_other_subjects(shard.facts[type], heard[shard.types[type].name]);
  }
  return plan;
}

/// A node may have refused such a value for what an earlier version made of it, so the plan must hear of it.
std::optional<Edit> find_gained_value(const Lineage& lineage, const Plan& stored) {
  std::set<std::string_view> seen;
  for (FederateId is = 0; is < lineage.after.size(); ++is) {
    const FederateId was = lineage.predecessor(is);
    if (was == none || !seen.insert(lineage.after.type(is).name).second) continue;
    const Facts& known = lineage.before.facts(was);
    const abi::TypeInfo& type = lineage.after.type(is);
    // A port refuses a repeated key just where the plan has a dict.
    const auto is_checked = [&](const Fact& fact) {
      return type.kind == abi::Kind::ingress && module::marks_a_dict(fact);
    };
    const Facts planned = with_field_facts(
        stored.shards[lineage.before.shard(was).id].planned_facts(lineage.before.federate(was).type),
        lineage.before.type(was));
    for (const Fact& fact : beyond(planned, lineage.after.facts(is))) {
      if (is_checked(fact) || is_of_a_field(fact) || (!fact.port.empty() && !about(known, fact.port).empty()))
        return Edit{"type grown", type.name, fmt::format("{}{} is {}", fact.port, fact.subject, fact.sense)};
    }
    for (const Fact& fact : beyond(lineage.after.facts(is), known)) {
      if (is_checked(fact))
        return Edit{"type grown", type.name, fmt::format("{}{} may repeat", fact.port, fact.subject)};
    }
  }
  return std::nullopt;
}

/// A stale file undoes an `apply`, so that must show.
std::vector<Edit> find_new_code(const Plan& stored, const std::vector<SavedShard>& copies,
                                const Modules& modules) {
  std::map<ShardId, const SavedShard*> furthest;
  for (const SavedShard& copy : copies) {
    const SavedShard*& best = furthest[copy.id];
    if (best == nullptr || std::tie(best->term, best->last) < std::tie(copy.term, copy.last)) best = &copy;
  }
  std::map<std::string_view, std::set<CodeId>> running;
  for (const auto& [id, copy] : furthest) {
    const ShardSpec& shard = stored.shards.at(id);
    for (const history::Snapshot& saved : copy->federates) {
      if (!saved.schedule.is_mended)
        running[shard.types[shard.federates.at(saved.federate).type].name].insert(
            saved.schedule.last().module);
    }
  }
  std::vector<Edit> edits;
  for (const auto& [type, wanted] : modules.after) {
    std::set<CodeId>& earlier = running[type];
    earlier.erase(unknown_code);
    if (earlier.empty()) earlier.insert(module_of(modules.confirmed, type));
    for (const CodeId code : earlier) {
      if (code != wanted && code != unknown_code)
        edits.push_back({"code changed", type, fmt::format("{} -> {}", code_name(code), code_name(wanted))});
    }
  }
  return edits;
}

}  // namespace

Carried carry(const Plan& stored, std::vector<SavedShard> copies, const Plan& after, const abi::Catalog& code,
              const Drops& drops, Shelf& shelf, const std::vector<Index>& carried_pieces, From from,
              Modules modules) {
  const Atlas new_atlas{after};
  const history::Edition edition = latest_edition(copies);
  const Plan before = with_facts_of_senders(with_edition(with_all_facts(stored, copies), edition), new_atlas);
  modules.confirmed.insert(modules.confirmed.begin(), edition.shared.modules.begin(),
                           edition.shared.modules.end());
  const Atlas old_atlas{before};
  const Lineage lineage{old_atlas, new_atlas};
  const std::set<std::string> states = expand(old_atlas, drops.state, false);
  const std::set<std::string> messages = expand(old_atlas, drops.messages, true, newcomers(lineage));
  Carried carried;
  Review& review = carried.review;
  review.restores = from == From::backup;
  review.obstacles = find_edited_rows(lineage, expand(old_atlas, drops.same_rows, false));
  std::ranges::move(find_shifted_names(lineage, expand(old_atlas, drops.names, false)),
                    std::back_inserter(review.obstacles));
  if (review.refused()) return carried;
  review.edits = compare(lineage, Purpose::change);
  if (auto gain = review.edits.empty() ? find_gained_value(lineage, stored) : std::nullopt)
    review.edits = {*gain};
  if (review.edits.empty() &&
      folder::fingerprint_without_names(before) != folder::fingerprint_without_names(after))
    review.edits.push_back({"settings changed", "the federation", "its order or its shards"});
  std::ranges::move(find_new_code(stored, copies, modules), std::back_inserter(review.edits));
  if (review.edits.empty() && from == From::stop) return carried;
  if (review.edits.empty() && from == From::apply)
    review.edits.push_back({"started again", "the federation", "with the same files"});

  std::uint32_t level = first_level;
  for (const SavedShard& copy : copies) level = std::max(level, copy.tables.level);
  Standstill still = (from == From::backup ? settle_cut : settle)(old_atlas, std::move(copies));
  review.stop = still.stop;
  review.unclean = std::move(still.obstacles);
  if (!review.unclean.empty()) return carried;

  std::vector<Inheritance> heirs(after.shards.size());
  const Crossing crossing{stored, old_atlas, new_atlas, still,
                          heirs,  review,    lineage,   expand(old_atlas, drops.slots, false)};
  list_unsent_backlogs(crossing);
  carry_federates(crossing, code, shelf);
  carry_inputs(crossing);
  carry_anchors(crossing);
  carry_clients(crossing);
  carry_names(crossing);
  guard_complete_federates(crossing);
  carry_schedules(crossing, modules, expand(old_atlas, drops.backlog, false));
  for (Loss& loss : review.losses)
    loss.allowed = (loss.what == Saved::state ? states : messages).contains(loss.name);
  if (review.refused()) return carried;
  for (const ShardSpec& shard : after.shards) {
    std::set<CodeId> named;
    for (const history::Snapshot& heir : heirs[shard.id].federates) {
      for (const history::Span& span : heir.schedule.all()) named.insert(span.binding.module);
    }
    named.erase(unknown_code);
    heirs[shard.id].tables.modules = {named.begin(), named.end()};
    heirs[shard.id].tables.level = level;
    carried.modules.merge(named);
    carried.seeds.push_back(make_seed(shard, std::move(heirs[shard.id]), still.stop,
                                      carried_pieces.empty() ? 0 : carried_pieces[shard.id]));
  }
  return carried;
}

}  // namespace tw::change
