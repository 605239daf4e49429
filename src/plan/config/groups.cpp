// Reads budgets, `together` and `apart`.

#include <algorithm>
#include <numeric>

#include "config/limits.hpp"
#include "config/pairing.hpp"

namespace tw::config {
namespace {

End resolve(Draft& draft, const std::string& text) {
  const Pattern pattern = Pattern::parse(text);
  return End::resolve(draft.bank(pattern.name), pattern);
}

/// All that the patterns name.
std::vector<FederateId> union_of(Draft& draft, const Value& patterns) {
  std::vector<FederateId> federates;
  for (const std::string& text : as_texts(patterns)) {
    if (text == "*") {
      federates.resize(draft.federation.federates.size());
      std::iota(federates.begin(), federates.end(), 0);
      continue;
    }
    const End end = resolve(draft, text);
    end.refuse_unknown_key();
    if (end.column) throw Error("\"{}\" names a column, which has no meaning in this list", text);
    for (const std::uint32_t member : end.members) federates.push_back(end.bank->first + member);
    if (federates.size() > limits::mentions) count_mentions(draft, federates.size());
  }
  sort_distinct(federates);
  return federates;
}

void read_budget(Draft& draft, const Section& section) {
  section.allow({"federates", "within", "delivery"});
  const auto within = section.require("within", as_duration);
  auto federates = section.require("federates", [&](const Value& patterns) {
    auto named = union_of(draft, patterns);
    count_mentions(draft, named.size());
    return named;
  });
  Duration delivery{};
  section.read("delivery", delivery, as_duration);
  if (!within || !federates) return;
  draft.federation.budgets.push_back(
      {section.name(), *within, std::move(*federates), section.location(), delivery});
}

void read_each_group(Draft& draft, const Section& section, std::vector<Grouping>& groups) {
  const auto patterns = as_texts(to_value(section.node("each")));
  constexpr std::size_t most = 100;
  if (patterns.size() < 2 || patterns.size() > most) throw Error("expected a list of 2 to {} patterns", most);
  std::vector<End> ends;
  ends.reserve(patterns.size());
  for (const std::string& text : patterns) ends.push_back(resolve(draft, text));
  const Rows rows = pair_in_order(ends, draft.tables.rows_of(section));
  for (std::uint32_t item = 0; item < rows.count; ++item) {
    std::vector<FederateId> federates;
    federates.reserve(ends.size());
    for (const End& end : ends) federates.push_back(end.at(item));
    if (std::ranges::count(federates, none) == 0)
      add_group(draft, groups, std::move(federates), section.location());
  }
}

void read_group(Draft& draft, const Section& section, std::vector<Grouping>& groups) {
  if (!section.allow({"federates", "each", "rows"})) return;
  if (section.has("federates") == section.has("each")) {
    section.error({}, "give either \"federates\" or \"each\"");
  } else if (section.has("each")) {
    section.attempt("each", [&] { read_each_group(draft, section, groups); });
  } else if (section.has("rows")) {
    section.error("rows", "it goes with \"each\", not with \"federates\"");
  } else {
    section.attempt("federates", [&] {
      add_group(draft, groups, union_of(draft, to_value(section.node("federates"))), section.location());
    });
  }
}

}  // namespace

void read_groups(Draft& draft, const Section& root) {
  for (const Section& section : root.named("budget")) read_budget(draft, section);
  for (const Section& section : root.listed("together"))
    read_group(draft, section, draft.federation.together);
  for (const Section& section : root.listed("apart")) read_group(draft, section, draft.federation.apart);
}

}  // namespace tw::config
