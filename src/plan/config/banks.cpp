// Gives each [federate.NAME] and [ingress.NAME] its type, its size and its place in source order.

#include <algorithm>

#include "base/facts.hpp"
#include "config/draft.hpp"
#include "config/limits.hpp"
#include "config/suggest.hpp"

namespace tw::config {
namespace {

std::uint32_t add_type(Draft& draft, const abi::TypeInfo& type) {
  draft.federation.types.push_back(type);
  return static_cast<std::uint32_t>(draft.federation.types.size() - 1);
}

/// Types enter the federation as they are first used, so that unused ones leave no trace in a plan.
class TypeNumbers {
 public:
  explicit TypeNumbers(Draft& draft) : draft_(draft) {}

  std::uint32_t operator()(const std::string& name) {
    if (const auto known = numbers_.find(name); known != numbers_.end()) return known->second;
    if (const abi::Type* type = draft_.catalog.find(name)) {
      draft_.federation.facts[name] = facts_of(*type);
      return numbers_[name] = add_type(draft_, type->info());
    }
    std::vector<std::string> names;
    names.reserve(draft_.catalog.types.size());
    for (const auto& type : draft_.catalog.types) names.push_back(type->info().name);
    throw Error("the module has no type \"{}\"{}", name, suggest(name, names));
  }

 private:
  Draft& draft_;
  std::unordered_map<std::string, std::uint32_t> numbers_;
};

bool read_size(Draft& draft, Bank& bank) {
  const Section& section = bank.section;
  bank.indexed = section.has("count") || section.has("rows");
  bank.rows.count = 1;
  if (section.has("count") && section.has("rows")) {
    section.error("count", "a bank takes count or rows, not both");
    return false;
  }
  if (section.has("count")) {
    const auto count = section.get("count", [](const Value& v) { return as_whole(v, 0, limits::federates); });
    bank.rows.count = count.value_or(0);
    return count.has_value();
  }
  return section.attempt({}, [&] {
    bank.rows.table = draft.tables.rows_of(section);
    if (bank.rows.table != nullptr) bank.rows.count = bank.rows.table->size();
  });
}

void declare(Draft& draft, Bank& bank, TypeNumbers& type_numbers) {
  static const std::vector<std::string> ingress_keys{
      "count",  "rows",   "pin",  "copies", "tags",        "progress_every", "max_ahead",
      "driver", "params", "rate", "key",    "stale_after", "delivery",       "peak_rate"};
  static const std::vector<std::string> federate_keys{
      "type",           "count",      "rows", "params", "timers", "maxwait",   "maxwait_range",
      "complete",       "deadline",   "cost", "pin",    "copies", "optional",  "widths",
      "command_period", "time_limit", "key",  "rate",   "spare",  "when_full", "allowance"};
  bank.section.allow(bank.ingress ? ingress_keys : federate_keys);
  std::optional<std::uint32_t> type;
  if (bank.ingress && !bank.section.has("driver")) {
    type = add_type(
        draft, {.name = "ingress " + bank.name(), .kind = abi::Kind::ingress, .outputs = {{.name = "out"}}});
  } else {
    type = bank.section.require(bank.ingress ? "driver" : "type", [&](const Value& name) {
      const std::uint32_t number = type_numbers(as_text(name));
      if ((draft.federation.types[number].kind == abi::Kind::ingress) == bank.ingress) return number;
      if (bank.ingress) throw Error("{} is not a driver", as_text(name));
      throw Error("{} is a driver; name it as the `driver` of an [ingress.{}]", as_text(name), bank.name());
    });
  }
  const auto read_key = [&] {
    const Section& section = bank.section;
    return !section.has("key") ||
           section.attempt("key", [&] { read_keys(draft, bank, as_text(to_value(section.node("key")))); });
  };
  if (read_size(draft, bank) && read_key() && type) {
    bank.type = *type;
  } else {
    bank.rows = {};
  }
}

}  // namespace

Bank& Draft::bank(const std::string& name) {
  const auto found = bank_numbers.find(name);
  if (found == bank_numbers.end()) {
    std::vector<std::string> names;
    names.reserve(banks.size());
    for (const Bank& known : banks) names.push_back(known.name());
    throw Error("there is no federate \"{}\"{}", name, suggest(name, names));
  }
  if (banks[found->second].type == none) throw AlreadyReported{};
  return banks[found->second];
}

bool declare_banks(Draft& draft, const Section& root) {
  for (Section& section : root.named("federate")) draft.banks.push_back({.section = std::move(section)});
  for (Section& section : root.named("ingress")) {
    draft.banks.push_back({.section = std::move(section), .ingress = true});
  }
  std::ranges::sort(draft.banks, std::less{}, [](const Bank& bank) { return bank.section.position(); });

  TypeNumbers type_numbers{draft};
  std::uint32_t total = 0;
  for (Bank& bank : draft.banks) {
    if (!draft.bank_numbers.emplace(bank.name(), &bank - draft.banks.data()).second) {
      bank.section.error({}, "a federate and an ingress cannot share a name");
    }
    declare(draft, bank, type_numbers);
    bank.first = total;
    total += bank.rows.count;
    if (total <= limits::federates) continue;
    bank.section.error({}, fmt::format("this makes {} federates; the limit is {}", total, limits::federates));
    return false;
  }
  if (total == 0 && !draft.problems.any()) {
    root.error({}, "there are no federates; declare each under a heading such as [federate.clock]");
  }
  draft.federation.federates.reserve(total);
  return !draft.banks.empty();
}

}  // namespace tw::config
