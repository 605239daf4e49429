#include "config/section.hpp"

#include <algorithm>
#include <boost/algorithm/string/trim.hpp>

#include "config/limits.hpp"
#include "config/read_file.hpp"
#include "config/suggest.hpp"

namespace tw::config {
namespace {

std::string line_of(std::string_view text, std::uint32_t line) {
  for (; line > 1 && !text.empty(); --line)
    text.remove_prefix(std::min(text.find('\n'), text.size() - 1) + 1);
  return boost::trim_copy(
      std::string{text.substr(0, std::min<std::size_t>(text.find_first_of("\r\n"), 120))});
}

/// toml++ limits the depth of values but not of dotted keys, where it would run out of stack.
std::optional<std::uint32_t> line_with_endless_key(std::string_view text) {
  std::uint32_t line = 1;
  std::uint32_t dots = 0;
  for (const char letter : text) {
    if (letter == '\n') ++line;
    if (letter == '\n' || letter == ',') dots = 0;
    if (letter == '.' && ++dots > limits::dots) return line;
  }
  return std::nullopt;
}

/// Each value or table that the parser makes takes one of these, and some hundred bytes.
bool has_too_many_values(std::string_view text) {
  const auto opens_one = [](char letter) {
    return letter == ',' || letter == '=' || letter == '[' || letter == '.';
  };
  return std::ranges::count_if(text, opens_one) > limits::toml_values;
}

/// Word processors and web pages swap in characters that look right.
const char* hint_for(std::string_view line) {
  const auto has = [&](std::string_view part) { return line.find(part) != std::string_view::npos; };
  if (has("\u00A0")) return "; it has a no-break space, which must be an ordinary one";
  if (has("\u201C") || has("\u2018")) return "; it has curly quotes, which must be straight ones";
  return has("=") ? "; text and durations go in quotes" : "";
}

}  // namespace

std::optional<toml::table> parse_toml(std::string_view text, Problems& problems) {
  if (const auto line = line_with_endless_key(text)) {
    problems.error({0, *line}, fmt::format("a key or a value has more than {} dots", limits::dots));
    return std::nullopt;
  }
  if (has_too_many_values(text)) {
    problems.error(
        {},
        fmt::format("the file has more than the limit of {} keys and values; put long lists in a CSV file",
                    limits::toml_values));
    return std::nullopt;
  }
  if (const std::optional<std::uint32_t> line = line_not_in_utf8(text)) {
    problems.error({0, *line}, not_utf8);
    return std::nullopt;
  }
  try {
    return toml::parse(text);
  } catch (const std::bad_alloc&) {
    problems.error({}, "there is not enough memory to read the file; put long lists in a CSV file");
    return std::nullopt;
  } catch (const toml::parse_error& error) {
    const std::uint32_t line = error.source().begin.line;
    const std::string shown = line_of(text, line);
    problems.error({0, line},
                   fmt::format("`{}` is not valid TOML ({}){}", shown, error.description(), hint_for(shown)));
    return std::nullopt;
  }
}

std::string Section::path(std::string_view key) const {
  return fmt::format("{}{}{}", path_, path_.empty() || key.empty() ? "" : ".", key);
}

Location Section::location(std::string_view key) const {
  const toml::node* found = key.empty() ? nullptr : table_->get(key);
  return {0, (found != nullptr ? found->source() : table_->source()).begin.line};
}

void Section::error(std::string_view key, std::string_view text) const {
  problems_->error(location(key), Problems::with_context(path(key), text));
}

bool Section::allow(const std::vector<std::string>& known, std::string_view noun) const {
  bool all_known = true;
  for (const auto& [key, value] : *table_) {
    if (std::ranges::find(known, key.str()) != known.end()) continue;
    all_known = false;
    problems_->attempt(location(key), path_, [&, wrong = key.str()] {
      throw Error("there is no {} \"{}\"{}", noun, wrong, suggest(wrong, known));
    });
  }
  return all_known;
}

Section Section::child(std::string_view key) const {
  static const toml::table empty;
  const toml::table* table = table_->get_as<toml::table>(key);
  if (table == nullptr && has(key)) error(key, "expected a table of keys and values");
  return {table != nullptr ? *table : empty, *problems_, path(key), std::string{key}};
}

std::vector<Section> Section::named(std::string_view key) const {
  std::vector<Section> sections;
  if (!has(key)) return sections;
  const toml::table* all = node(key).as_table();
  if (all == nullptr ||
      std::ranges::any_of(*all, [](const auto& entry) { return !entry.second.is_table(); })) {
    error(key, fmt::format("give each a name, in a heading of the form [{}.NAME]", key));
    return sections;
  }
  const Section parent = child(key);
  for (const auto& [name, table] : *all) {
    sections.push_back(parent.child(name));
    sections.back().attempt({}, [&] { check_name(sections.back().name()); });
  }
  std::ranges::sort(sections, std::less{}, &Section::position);
  return sections;
}

std::vector<Section> Section::listed(std::string_view key) const {
  std::vector<Section> sections;
  if (!has(key)) return sections;
  const toml::array* all = node(key).as_array();
  if (all == nullptr || !(all->empty() || all->is_array_of_tables())) {
    error(key, fmt::format("start each with the heading [[{}]], in double brackets", key));
    return sections;
  }
  for (const toml::node& item : *all) sections.push_back({*item.as_table(), *problems_, path(key), ""});
  return sections;
}

}  // namespace tw::config
