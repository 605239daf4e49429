#pragma once

// A federation while its file is being read, and the steps that fill it in, in the order that they run.

#include <string>
#include <unordered_map>
#include <vector>

#include "config/load.hpp"
#include "config/roster.hpp"
#include "config/setting.hpp"
#include "model/plan.hpp"

namespace tw::config {

/// One [federate.NAME] or [ingress.NAME].
struct Bank {
  Section section;
  bool ingress = false;
  bool indexed = false;  // Its members have brackets in their names.
  Rows rows;
  std::optional<Roster> roster;    // If it has a key column.
  std::uint32_t indices_used = 0;  // Likewise.
  std::size_t key_column = 0;      // Likewise.
  FederateId first = 0;
  std::uint32_t type = none;     // Stays `none` if the declaration is unusable.
  abi::Mask may_be_unwired = 0;  // Optional inputs, and those that a refused connection may have meant.
  std::vector<Each<std::uint32_t>> widths;  // Those that the file fixes, by output.

  [[nodiscard]] const std::string& name() const { return section.name(); }
};

struct Draft {
  const abi::Catalog& catalog;
  const Cluster& cluster;
  Problems& problems;
  Tables tables;
  const Plan* stored = nullptr;  // The federation as it last ran, whose members keep their indices.
  Federation federation;
  std::vector<Bank> banks;
  std::unordered_map<std::string, std::uint32_t> bank_numbers;
  std::uint64_t mentions = 0;

  /// Throws Error for an unknown name, and AlreadyReported for an unusable bank.
  Bank& bank(const std::string& name);
  [[nodiscard]] abi::TypeInfo& type_of(const Bank& bank) { return federation.types[bank.type]; }
};

/// Finds each declaration's type and size. Returns false if there is no sense in reading on.
bool declare_banks(Draft& draft, const Section& root);
/// Reads a bank's key column, and gives each member its index. Throws Error.
void read_keys(const Draft& draft, Bank& bank, const std::string& column);
void expand_banks(Draft& draft);
/// Hashes each member's row.
void mark_rows(Draft& draft);
void read_params(Draft& draft, const Section& root);
/// Connections and subscribers.
void read_wiring(Draft& draft, const Section& root);
/// Budgets, `together` and `apart`.
void read_groups(Draft& draft, const Section& root);
void read_pools(Draft& draft, const Section& root);

}  // namespace tw::config
