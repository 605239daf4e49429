#pragma once

#include <deque>
#include <filesystem>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "config/numbers.hpp"
#include "config/section.hpp"

namespace tw::config {

/// Rows of text under named columns.
class Table {
 public:
  /// Between commas, a point is taken for the decimal sign unless its column shows otherwise.
  Table(std::string name, std::uint32_t file, bool commas = true)
      : name_(std::move(name)), file_(file), commas_(commas) {}

  /// The first row names the columns. Throws LocatedError.
  void add_row(std::uint32_t line, const std::vector<std::string>& cells);

  [[nodiscard]] std::uint32_t size() const { return static_cast<std::uint32_t>(lines_.size()); }
  [[nodiscard]] bool has_header() const { return !columns_.empty(); }
  [[nodiscard]] const std::vector<std::string>& columns() const { return columns_; }
  [[nodiscard]] std::optional<std::size_t> find_column(std::string_view name) const;
  /// Throws Error, with a suggestion.
  [[nodiscard]] std::size_t column(std::string_view name) const;
  [[nodiscard]] std::string_view cell(std::uint32_t row, std::size_t column) const;
  /// The cell, with a decimal point and no thousands marks if it is a number. Throws Error if it is
  /// ambiguous.
  [[nodiscard]] std::string plain_number(std::uint32_t row, std::size_t column) const;
  [[nodiscard]] Location location(std::uint32_t row) const { return {file_, lines_[row]}; }

 private:
  void set_header(std::uint32_t line, const std::vector<std::string>& cells);

  std::string name_;  // Where the columns are named, for messages.
  std::uint32_t file_;
  bool commas_;
  std::vector<std::string> columns_;
  std::vector<std::uint32_t> lines_;
  std::string text_;                      // Every cell, row by row.
  std::vector<std::uint32_t> starts_{0};  // In `text_`, and one past the last.
  // The signs that a column's cells show, once it is asked for.
  mutable std::map<std::size_t, std::set<DecimalSign>> signs_;
};

/// Owns the tables of one federation file, and reads each CSV file once.
class Tables {
 public:
  Tables(std::filesystem::path folder, const toml::table& document, Problems& problems);

  /// The table that the section's `rows` gives, or null without that key. Throws AlreadyReported.
  const Table* rows_of(const Section& section);

 private:
  const Table* from_file(const std::string& name);

  std::filesystem::path folder_;
  Problems& problems_;
  std::set<std::string> wanted_;  // What the file may mean as columns, in lower case.
  std::deque<Table> tables_;
  std::map<std::filesystem::path, const Table*> files_;  // Null for one that was refused.
};

}  // namespace tw::config
