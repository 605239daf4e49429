// Reads pools.

#include <algorithm>

#include "config/pairing.hpp"

namespace tw::config {
namespace {

using namespace std::chrono_literals;

/// A seat's next holder signs on above all that the last one has promised.
constexpr Duration max_ahead_in_a_seat = 200ms;
constexpr std::size_t most_banks = 100;

std::vector<End> banks_of(Draft& draft, const Value& names) {
  std::vector<End> banks;
  for (const std::string& text : as_texts(names)) {
    const Pattern pattern = Pattern::parse(text);
    const End& end = banks.emplace_back(End::resolve(draft.bank(pattern.name), pattern));
    end.refuse_unknown_key();
    if (end.column) throw Error("\"{}\" names a column, which has no meaning in this list", text);
    if (end.bank->section.has("driver"))
      throw Error("{} has a driver, so no client can hold it", pattern.name);
    if (draft.type_of(*end.bank).kind == abi::Kind::sink)
      throw Error("{} is a sink. A seat's holder subscribes to its commands instead", pattern.name);
    if (std::ranges::count(banks, end.bank, &End::bank) > 1) throw Error("{} is named twice", pattern.name);
  }
  if (banks.size() > most_banks) throw Error("a seat has at most {} members", most_banks);
  if (std::ranges::none_of(banks, [](const End& end) { return end.bank->ingress; }))
    throw Error("a seat needs an ingress port");
  return banks;
}

Duration as_expiry(const Value& value) {
  const Duration silence = as_wait(value);
  if (silence < 1s) throw Error("it must be at least 1s");
  return silence;
}

void add_seat(Draft& draft, std::span<const End> banks, std::uint32_t item, SeatSpec seat,
              std::vector<FederateId>& pool) {
  std::vector<FederateDecl>& federates = draft.federation.federates;
  seat.name = federates[banks.front().at(item)].name;
  for (const End& end : banks) {
    FederateDecl& member = federates[pool.emplace_back(end.at(item))];
    if (member.seat && member.seat->is_spare)
      throw Error("{} is a spare, so no client can hold it", member.name);
    if (member.seat)
      throw Error("{} is already in a seat of {}, and can be in only one", member.name, member.seat->pool);
    member.seat = seat;
    if (end.bank->ingress && !end.bank->section.has("max_ahead"))
      member.ingress.max_ahead = max_ahead_in_a_seat;
  }
}

void read_pool(Draft& draft, const Section& section) {
  section.allow({"federates", "by", "expire_after"});
  const Duration expire_after = section.get("expire_after", as_expiry).value_or(forever);
  auto banks = section.require("federates", [&](const Value& names) { return banks_of(draft, names); });
  if (!banks) return;
  section.attempt("federates", [&] {
    const Rows rows = pair_in_order(*banks, nullptr);
    const auto as_part = [](const Value& part) { return part.is_number() ? part.dump() : as_text(part); };
    const Each<std::string> parts = read_each(section, "by", rows, as_part, {}, Cells::text);
    if (section.has("by") && parts.values.empty()) return;
    std::map<std::string, std::vector<FederateId>> pools;
    for (std::uint32_t item = 0; item < rows.count; ++item) {
      const std::string* part = parts.find(item);
      if (section.has("by") && part == nullptr) continue;
      const std::string name =
          part == nullptr ? section.name() : fmt::format("{}[{}]", section.name(), *part);
      add_seat(draft, *banks, item, {.pool = name, .expire_after = expire_after}, pools[name]);
    }
    for (auto& [name, members] : pools)
      add_group(draft, draft.federation.together, std::move(members), section.location());
  });
}

}  // namespace

void read_pools(Draft& draft, const Section& root) {
  for (const Section& section : root.named("pool")) read_pool(draft, section);
}

}  // namespace tw::config
