#include "config/select.hpp"

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <charconv>
#include <ranges>
#include <set>

#include "base/error.hpp"
#include "config/limits.hpp"
#include "config/pattern.hpp"
#include "config/roster.hpp"
#include "config/suggest.hpp"
#include "model/member_name.hpp"

namespace tw::config {
namespace {

/// Cuts `text` at `separator`, and returns what stood after it.
std::optional<std::string> cut_at(std::string& text, std::string_view separator) {
  const std::size_t at = text.find(separator);
  if (at == std::string::npos) return std::nullopt;
  std::string rest = boost::trim_copy(text.substr(at + separator.size()));
  text = boost::trim_copy(text.substr(0, at));
  return rest;
}

void add_range(std::vector<std::uint32_t>& members, const std::string& range, std::string_view bank,
               std::uint32_t size) {
  const auto number = [&](const std::string& text) {
    std::uint32_t value = 0;
    const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
    if (error == std::errc{} && end == text.data() + text.size()) return value;
    throw Error("in {}[{}], expected an index or a range, such as 7, 0..9 or 3.. by 4", bank, range);
  };
  const auto member = [&](const std::string& text) {
    const std::uint32_t index = number(text);
    if (index < size) return index;
    throw Error("there is no {}[{}]: the bank has {}, counted from 0", bank, index, size);
  };
  std::string head = range;
  const auto by = cut_at(head, "by");
  const auto tail = cut_at(head, "..");
  const std::uint32_t step = by ? number(*by) : 1;
  const std::uint32_t first = member(head.empty() && tail ? "0" : head);
  std::uint32_t last = first;
  if (tail) last = tail->empty() ? size - 1 : member(*tail);
  if (last < first) throw Error("the range in {}[{}] runs backwards", bank, range);
  if (by && (step == 0 || !tail))
    throw Error("in {}[{}], \"by\" needs a range and a step above 0", bank, range);
  for (std::uint64_t index = first; index <= last; index += step) {
    members.push_back(static_cast<std::uint32_t>(index));
  }
}

template <class Names>
std::vector<std::uint32_t> select_from(const Names& names, std::string_view text) {
  const Pattern pattern = Pattern::parse(text);
  std::vector<std::uint32_t> bank;
  for (std::uint32_t position = 0; position < names.size(); ++position) {
    if (pattern.name == "*" || bank_of(names[position]) == pattern.name) bank.push_back(position);
  }
  if (pattern.name == "*" && !pattern.subscript) return bank;
  if (bank.empty() || pattern.name == "*") {
    std::set<std::string_view> banks;
    for (const std::string& name : names) banks.insert(bank_of(name));
    throw Error("there is no federate \"{}\"{}", pattern.name,
                suggest(pattern.name, std::vector<std::string>(banks.begin(), banks.end())));
  }
  // Ordering names by length and then by text orders them by their closing numbers.
  std::ranges::sort(bank, {}, [&](std::uint32_t position) {
    return std::pair{names[position].size(), std::string_view{names[position]}};
  });
  if (!pattern.subscript) return bank;
  if (names[bank.front()] == pattern.name) throw Error("{} is one federate, not a bank", pattern.name);
  std::vector<std::string> keys;
  bool counted = true;
  for (const std::uint32_t position : bank) {
    counted = counted && key_of(names[position]) == std::to_string(keys.size());
    keys.emplace_back(key_of(names[position]));
  }
  auto chosen =
      counted ? select_members(*pattern.subscript, pattern.name, static_cast<std::uint32_t>(bank.size()))
              : Roster{pattern.name, std::move(keys)}.select(*pattern.subscript);
  for (std::uint32_t& member : chosen) member = bank[member];
  return chosen;
}

}  // namespace

std::vector<std::uint32_t> select_members(std::string_view ranges, std::string_view bank,
                                          std::uint32_t size) {
  std::vector<std::uint32_t> members;
  for (const std::string& part : items_of(ranges)) {
    add_range(members, part, bank, size);
    if (members.size() > limits::mentions) {
      throw Error("the pattern for {} names more than the limit of {} federates", bank, limits::mentions);
    }
  }
  return members;
}

std::vector<FederateId> select(const Federation& federation, std::string_view pattern) {
  return select_from(std::views::transform(federation.federates, &FederateDecl::name), pattern);
}

std::vector<std::uint32_t> select(std::span<const std::string> names, std::string_view pattern) {
  return select_from(names, pattern);
}

std::vector<bool> select_any(std::span<const std::string> names, const std::vector<std::string>& patterns) {
  std::vector<bool> named(names.size());
  for (const std::string& pattern : patterns) {
    for (const std::uint32_t position : select(names, pattern)) named[position] = true;
  }
  return named;
}

}  // namespace tw::config
