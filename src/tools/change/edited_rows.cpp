#include "change/edited_rows.hpp"

#include <fmt/core.h>

#include <map>

#include "model/member_name.hpp"
#include "tagwarden/codec.hpp"

namespace tw::change {
namespace {

/// All that a row can set. It stands in for the row in a plan of format 1, and where there was no table.
bool has_other_settings(const Lineage& lineage, FederateId was, FederateId is) {
  const Atlas& before = lineage.before;
  const Atlas& after = lineage.after;
  const auto loses_receiver = [&](FederateId receiver) {
    const FederateId now = lineage.successor(receiver);
    return now != none && std::ranges::count(after.receivers(is), now) == 0;
  };
  const auto loses_sender = [&](const audit::Source& source) {
    const FederateId now = lineage.successor(source.sender);
    return now != none && std::ranges::count(after.sources(is), now, &audit::Source::sender) == 0;
  };
  return before.federate(was).params != after.federate(is).params ||
         to_bytes(before.federate(was).timers) != to_bytes(after.federate(is).timers) ||
         (before.shard(was).pinned && before.home(was) != after.home(is)) ||
         std::ranges::any_of(before.receivers(was), loses_receiver) ||
         std::ranges::any_of(before.sources(was), loses_sender);
}

/// Keys from another column may be the old ones on other rows. A plan from before format 4 does not name the
/// column, but there a row that is unchanged and has another key shows the same.
std::set<FederateId> with_other_key_column(const Lineage& lineage) {
  std::map<std::pair<std::string_view, std::uint64_t>, FederateId> old_rows;
  for (FederateId was = 0; was < lineage.before.size(); ++was) {
    if (const FederateSpec& member = lineage.before.federate(was); member.keyed() && member.row.whole != 0)
      old_rows[{bank_of(member.name), member.row.whole}] = was;
  }
  std::set<FederateId> found;
  for (FederateId is = 0; is < lineage.after.size(); ++is) {
    const FederateSpec& member = lineage.after.federate(is);
    const FederateId was = lineage.predecessor(is);
    if (was == none || !member.keyed() || !lineage.before.federate(was).keyed()) continue;
    const std::uint64_t column = lineage.before.federate(was).row.key_column;
    const auto same_row = old_rows.find({bank_of(member.name), member.row.whole});
    if (column != 0 ? column != member.row.key_column : same_row != old_rows.end() && same_row->second != was)
      found.insert(is);
  }
  return found;
}

}  // namespace

bool has_edited_row(const Lineage& lineage, FederateId is) {
  const FederateId was = lineage.predecessor(is);
  const RowMarks row = lineage.after.federate(is).row;
  if (was == none || row.whole == 0 || lineage.before.federate(was).keyed()) return false;
  const std::uint64_t old_row = lineage.before.federate(was).row.whole;
  if (old_row == 0) return has_other_settings(lineage, was, is);
  return old_row != row.whole && old_row != row.whole - row.key;
}

std::vector<std::string> find_edited_rows(const Lineage& lineage, const std::set<std::string>& same_rows) {
  std::set<std::string_view> had_keys;
  for (FederateId was = 0; was < lineage.before.size(); ++was) {
    if (const FederateSpec& member = lineage.before.federate(was); member.keyed())
      had_keys.insert(bank_of(member.name));
  }
  std::vector<std::string> sentences;
  std::set<std::string_view> named;
  for (const FederateId is : with_other_key_column(lineage)) {
    const std::string& name = lineage.after.federate(is).name;
    if (same_rows.contains(name) || !named.insert(bank_of(name)).second) continue;
    sentences.push_back(fmt::format(
        "the key of {0} is now another column, so {1} might get what another member has saved. Put the key "
        "back. Or, if the column was only renamed, run `change` with --same-rows '{0}'",
        bank_of(name), name));
  }
  for (FederateId is = 0; is < lineage.after.size(); ++is) {
    const FederateSpec& member = lineage.after.federate(is);
    const std::string_view bank = bank_of(member.name);
    if (!member.keyed() && had_keys.contains(bank) && named.insert(bank).second) {
      sentences.push_back(fmt::format(
          "{} has lost its key, by which its members are known. Put it back, or give the bank another name",
          bank));
    }
    if (!has_edited_row(lineage, is)) continue;
    const std::string& old_name = lineage.before.federate(lineage.predecessor(is)).name;
    if (same_rows.contains(old_name) || !named.insert(bank).second) continue;
    sentences.push_back(fmt::format(
        "the table of {0} was edited before it had a key: the row of {1} differs, so one member "
        "might get what another has saved. Put the table back, give the bank a `key` in a change "
        "of its own, and then edit it. Or, if no row has moved, run `change` with --same-rows '{0}'",
        bank, old_name));
  }
  return sentences;
}

std::vector<std::string> find_shifted_names(const Lineage& lineage, const std::set<std::string>& allowed) {
  std::vector<std::string> sentences;
  std::set<std::string_view> named;
  for (FederateId was = 0; was < lineage.before.size(); ++was) {
    const std::string& name = lineage.before.federate(was).name;
    if (!lineage.renamed(was) || lineage.after.find(name) == none) continue;
    if (allowed.contains(name) || !named.insert(bank_of(name)).second) continue;
    sentences.push_back(fmt::format(
        "{1} would become {2} and leave its name to another member, which its clients would then reach. "
        "Use keys that are not numbers. Or stop the clients and subscribers of {0}, empty their spools and "
        "brokers' queues, withdraw their certificates, and give --shift-names '{0}'",
        bank_of(name), name, lineage.after.federate(lineage.successor(was)).name));
  }
  return sentences;
}

}  // namespace tw::change
