#include "config/pattern.hpp"

#include <boost/algorithm/string/split.hpp>
#include <boost/algorithm/string/trim.hpp>

#include "base/error.hpp"

namespace tw::config {
namespace {

std::string trimmed(std::string_view text) { return boost::trim_copy(std::string{text}); }

}  // namespace

Pattern Pattern::parse(std::string_view text) {
  const std::string whole = trimmed(text);
  const std::size_t open = whole.find_first_of("[]");
  Pattern pattern{.name = trimmed(whole.substr(0, open))};
  if (pattern.name.empty()) throw Error("a name is missing in \"{}\"", text);
  if (open == std::string::npos) return pattern;
  if (whole[open] != '[' || whole.find_first_of("[]", open + 1) != whole.size() - 1 || whole.back() != ']') {
    throw Error("\"{}\" is not a name or a name with brackets, such as lidar[0..9]", text);
  }
  pattern.subscript = trimmed(whole.substr(open + 1, whole.size() - open - 2));
  if (pattern.subscript->empty()) throw Error("the brackets in \"{}\" are empty", text);
  return pattern;
}

bool Pattern::by_column() const { return subscript && subscript->find_first_of("0123456789.+-") != 0; }

PortPattern PortPattern::parse(std::string_view text) {
  // The dots of a range do not count.
  std::size_t dot = text.find_first_of(".[");
  if (dot != std::string_view::npos && text[dot] == '[') dot = text.find('.', text.find(']'));
  if (dot == std::string_view::npos) return {.federates = Pattern::parse(text)};
  if (dot == 0 || dot + 1 == text.size()) throw Error("a name is missing in \"{}\"", text);
  return {Pattern::parse(text.substr(0, dot)), Pattern::parse(text.substr(dot + 1))};
}

std::vector<std::string> items_of(std::string_view subscript) {
  std::vector<std::string> items;
  boost::split(items, subscript, [](char letter) { return letter == ','; });
  for (std::string& item : items) boost::trim(item);
  return items;
}

std::vector<std::string> one_for_each_item(const std::string& pattern) {
  const std::size_t open = pattern.find('[');
  const std::size_t close = pattern.find(']', open);
  if (close == std::string::npos) return {pattern};
  std::vector<std::string> patterns = items_of(std::string_view{pattern}.substr(open + 1, close - open - 1));
  for (std::string& item : patterns)
    item = fmt::format("{}[{}{}", pattern.substr(0, open), item, pattern.substr(close));
  return patterns;
}

}  // namespace tw::config
