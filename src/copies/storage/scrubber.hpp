#pragma once

#include <map>

#include "storage/background.hpp"
#include "storage/catalog.hpp"
#include "storage/repairs.hpp"

namespace tw::storage {

/// Reads a log back from its newest entry to its oldest, again and again, and keeps what is known to be
/// damaged. The owner's thread calls it.
class Scrubber final : public Repairs {
 public:
  Scrubber(const Log& log, Disk& disk, std::uint64_t log_id, Catalog& catalog, Background& background,
           const LogOptions& options)
      : log_(log),
        disk_(disk),
        log_id_(log_id),
        catalog_(catalog),
        background_(background),
        options_(options) {}

  void take_on() override { taken_on_ = true; }
  void scrub() override;
  [[nodiscard]] std::vector<Damage> damage() const override;
  [[nodiscard]] bool has_damage() const override { return !flaws_.empty(); }
  [[nodiscard]] bool is_in_doubt() const override;
  void mend(std::vector<Entry> entries) override;
  void give_up(std::string reason) override;

  [[nodiscard]] bool taken_on() const { return taken_on_; }
  void accept(const News& news);
  /// Forgets damage that is no longer part of the log.
  void review();
  /// Whether known damage hides this entry, which somebody is then waiting for.
  bool hides(Index index);

 private:
  void note(const Flaw& flaw);

  // These run in the background.
  [[nodiscard]] Index check_before(Index end, std::uint64_t most_bytes) const;
  [[nodiscard]] bool rewrite(const Flaw& flaw, const std::vector<Entry>& entries) const;

  const Log& log_;
  Disk& disk_;
  std::uint64_t log_id_;
  Catalog& catalog_;
  Background& background_;
  const LogOptions& options_;
  std::map<Index, Flaw> flaws_;  // By their first entries.
  Index checked_from_ = 0;       // In this pass.
  std::uint32_t calls_in_pass_ = 0;
  bool checking_ = false;
  bool taken_on_ = false;
};

}  // namespace tw::storage
