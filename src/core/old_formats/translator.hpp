#pragma once

// No log is rewritten for format 6. Earlier entries are put in its terms as they are read.

#include <map>

#include "base/code_store.hpp"
#include "history/batch.hpp"
#include "model/shard_spec.hpp"
#include "old_formats/choice.hpp"

namespace tw::old_formats {

/// Follows one shard's entries in order, from any entry on. Where they are of formats 1 to 5, it gives the
/// snapshots their schedules, and adds the Rebind and Switch notes that a leader would log today.
class Translator {
 public:
  /// `spec` outlives it.
  explicit Translator(const ShardSpec& spec) : spec_(spec) {}

  /// Takes the records of the next batch. The result lasts until the next call. Throws DecodeError.
  ByteView translate(ByteView records) { return has_ended_ ? records : rewrite(records); }

  /// For whoever goes on from the last old entry: these end a trial that is under way, and give a sink the
  /// applied module if that has replaced its first. None, once a later leader has logged them.
  [[nodiscard]] std::vector<history::Rebind> finish(const CodeStore* codes) const;

  /// It has read entries of an earlier format, and no others.
  [[nodiscard]] bool is_amid_old_entries() const { return has_begun_ && !has_ended_; }

 private:
  class Pass;

  struct Followed {
    Choice choice;
    history::Schedule told{};  // What the translated records have made of it.
  };

  ByteView rewrite(ByteView records);
  void give_sinks_applied_modules(const CodeStore& codes, std::vector<history::Rebind>& rebinds) const;

  const ShardSpec& spec_;
  bool has_begun_ = false;  // It has met a record that only earlier formats have.
  bool has_ended_ = false;  // It has met a record that only format 6 has.
  std::map<std::uint32_t, Followed> federates_;
  std::map<std::uint32_t, history::Quarantine> quarantined_;
  history::old::AppliedCode applied_;
  history::Writer out_;
};

}  // namespace tw::old_formats
