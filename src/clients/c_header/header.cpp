#include "c_header/header.hpp"

#include <fmt/format.h>

#include <set>

#include "base/ends.hpp"
#include "base/facts.hpp"
#include "c/description.hpp"
#include "c/shape.hpp"

namespace tw::c_header {
namespace {

using Kind = Schema::Kind;

/// Of C and C++, and the macros and types that the header itself needs.
constexpr std::string_view reserved_words =
    " alignas alignof and and_eq asm auto bitand bitor bool break case catch char char8_t char16_t char32_t"
    " class co_await co_return co_yield compl concept const const_cast consteval constexpr constinit continue"
    " decltype default delete do double dynamic_cast else enum errno explicit export extern false float for"
    " friend goto if inline int linux long mutable namespace new noexcept not not_eq NULL nullptr operator or"
    " or_eq private protected public register reinterpret_cast requires restrict return short signed size_t"
    " sizeof static static_assert static_cast struct switch template this thread_local throw true try typedef"
    " typeid typename typeof union unix unsigned using virtual void volatile wchar_t while xor xor_eq ";

/// By Schema::Kind.
constexpr std::array<std::string_view, 13> plain_types{
    "bool",     "int8_t",   "int16_t", "int32_t", "int64_t", "uint8_t", "uint16_t",
    "uint32_t", "uint64_t", "float",   "double",  "int64_t", "tw_text"};

bool is_letter(char letter) {
  return (letter >= 'a' && letter <= 'z') || (letter >= 'A' && letter <= 'Z') || (letter & 0x80) != 0;
}

/// The identifiers of one scope.
class Names {
 public:
  std::string take(std::string name) {
    std::ranges::replace_if(
        name, [](char letter) { return !is_letter(letter) && (letter < '0' || letter > '9'); }, '_');
    if (name.empty() || (!is_letter(name[0]) && name[0] != '_')) name.insert(0, "_");
    while (reserved_words.find(' ' + name + ' ') != std::string_view::npos ||
           std::ranges::count(plain_types, name) > 0 || !taken_.insert(name).second)
      name += '_';
    return name;
  }

 private:
  std::set<std::string> taken_;
};

std::string literal_of(std::string_view text) {
  constexpr std::size_t line = 80;
  std::string literal;
  for (std::size_t place = 0; place < text.size(); place += line) {
    literal += "\n    \"";
    for (const char letter : text.substr(place, line)) {
      // Two question marks would begin a trigraph.
      if (letter == '"' || letter == '\\' || letter == '?') literal += '\\';
      literal += letter;
    }
    literal += '"';
  }
  return literal;
}

std::string constant_of(std::string_view number, Kind kind) {
  if (kind == Kind::u64) return fmt::format("UINT64_C({})", number);
  if (number == "-9223372036854775808") return "INT64_MIN";
  return fmt::format("({})", number);
}

class Writer {
 public:
  void add(const Port& port, const c::Description& description) {
    facts_ = description.facts;
    const c::Shape shape = c::shape_of(description.schema);
    const bool has_name =
        shape.kind == Kind::record && description.schema.name.find('<') == std::string::npos;
    const std::string name = names_.take(has_name ? description.schema.name : without_index(port.name));
    const std::string type = define(shape, name, "");
    if (type != name) text_ += fmt::format("typedef {} {};\n\n", type, name);
    text_ += fmt::format("static const char {}[] ={};\n\n", names_.take(name + "_type"),
                         literal_of(c::description_text(description)));
  }

  [[nodiscard]] const std::string& text() const { return text_; }

 private:
  static std::string without_index(std::string name) {
    if (const std::size_t open = name.find('['); open != std::string::npos)
      name.erase(open, name.find(']', open) - open + 1);
    return name + "_message";
  }

  /// The same, for a part whose `name` is yet to be taken.
  std::string type_of(const c::Shape& shape, const std::string& name,  // NOLINT(misc-no-recursion)
                      const std::string& path) {
    return define(shape, shape.kind <= Kind::string ? name : names_.take(name), path);
  }

  /// Writes what the type needs, and returns its name. `path` is as in facts.
  std::string define(const c::Shape& shape, const std::string& name,  // NOLINT(misc-no-recursion)
                     const std::string& path) {
    if (shape.kind <= Kind::string) {
      add_enumerators(name, path, shape.kind);
      return std::string{plain_types.at(static_cast<std::size_t>(shape.kind))};
    }
    std::string fields;
    if (shape.kind == Kind::record) {
      Names field_names;
      for (const c::Shape& part : shape.parts) {
        const std::string part_path = path + '.' + part.field;
        const std::string type = type_of(part, name + '_' + part.field, part_path);
        fields += fmt::format("  {} {};{}\n", type, field_names.take(part.field), unit_of(part, part_path));
      }
      if (fields.empty()) fields = "  char unused;\n";
    } else {
      const c::Shape& item = shape.parts[0];
      const bool is_plain = item.kind <= Kind::string;
      const std::string type = type_of(item, is_plain ? name : name + "_item", path + "[]");
      const std::string unit = unit_of(item, path + "[]");
      if (shape.kind == Kind::array) {
        text_ += fmt::format("typedef {} {}[{}];{}\n\n", type, name, std::max(shape.count, 1U), unit);
        return name;
      }
      fields = shape.kind == Kind::list ? fmt::format("  const {}* items;{}\n  size_t count;\n", type, unit)
                                        : fmt::format("  bool present;\n  {} value;{}\n", type, unit);
    }
    text_ += fmt::format("typedef struct {0} {{\n{1}}} {0};\n\n", name, fields);
    return name;
  }

  [[nodiscard]] std::string unit_of(const c::Shape& shape, const std::string& path) const {
    if (shape.kind == Kind::duration) return " /* In nanoseconds. */";
    const auto unit = std::ranges::find(facts_, path + " unit", &Fact::subject);
    return unit == facts_.end() ? "" : fmt::format(" /* In units of {}. */", unit->sense);
  }

  void add_enumerators(const std::string& name, const std::string& path, Kind kind) {
    std::string lines;
    for (const Fact& fact : facts_) {
      if (const Subject subject{fact.subject}; subject.path == path && subject.topic == "value")
        lines += fmt::format("#define {} {}\n", names_.take(name + '_' + fact.sense),
                             constant_of(subject.item, kind));
    }
    if (!lines.empty()) text_ += lines + '\n';
  }

  Names names_;
  Facts facts_;  // Of the type that is being written.
  std::string text_;
};

/// A port's readers agree on all that they both know, so the one that knows most stands for them.
Facts fullest_of(const Facts& facts) {
  const std::vector<std::span<const Fact>> ends = by_port(facts);
  if (ends.empty()) return {};
  Facts fullest;
  for (const Fact& fact : std::ranges::max(ends, {}, &std::span<const Fact>::size))
    fullest.push_back({"message", fact.subject, fact.sense});
  return fullest;
}

}  // namespace

std::string header_for(std::span<const Port> ports) {
  Writer writer;
  std::set<std::string> written;
  for (const Port& port : ports) {
    const c::Description description{port.schema, fullest_of(port.facts)};
    if (written.insert(c::description_text(description)).second) writer.add(port, description);
  }
  return "/* Written by `tagwarden types --c`. Each `_type` must describe its struct, so edit neither. */\n\n"
         "#pragma once\n\n#include <tagwarden/c.h>\n\n" +
         writer.text().substr(0, writer.text().size() - 1);
}

}  // namespace tw::c_header
