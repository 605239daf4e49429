#pragma once

#include <functional>
#include <map>

#include "audit/carried_records.hpp"
#include "storage/log_reader.hpp"

namespace tw::audit {

/// Records go early at three quarters of the quota, some of which the files take for themselves.
constexpr bool crowds(std::uint64_t kept_bytes, std::uint64_t quota_bytes) {
  return kept_bytes > quota_bytes / 3;
}

/// Splices what the copies' incident logs have kept of one shard into what is left of its log.
class KeptIncidents {
 public:
  using Consumer = std::function<void(const storage::Entry&)>;

  /// Records between these local times were kept by none of the copies at hand.
  struct Hole {
    Time from{};
    Time until{};
  };

  /// Takes one copy's pages, and gives their carried pieces to `inherited`. Returns the first damage in them,
  /// which costs only the pages that it hides.
  std::optional<std::string> add(storage::LogReader pages, CarriedRecords* inherited = nullptr);
  void add(history::Excerpt excerpt);

  /// Give it the log's entries in order. It passes them on, with excerpts for those that are gone or thin.
  void feed(const storage::Entry& entry, const Consumer& consume);
  /// Passes on the excerpts past the log's end.
  void finish(const Consumer& consume);

  /// When the oldest page that is left was written, if a copy has dropped earlier ones and is still so full
  /// that it did so for lack of room. Another copy may have kept more.
  [[nodiscard]] std::optional<Time> crowded_out_before(std::uint64_t quota_bytes) const;
  /// Of the copy that has counted most.
  [[nodiscard]] const history::Evicted& evicted() const { return evicted_; }
  /// Those after the oldest record only.
  [[nodiscard]] const std::vector<Hole>& holes() const { return holes_; }
  /// When the history begins, if no copy at hand ever had the records before that, and they could be within
  /// `retention`. Otherwise one of them has let those go.
  [[nodiscard]] std::optional<Time> never_kept_before(Duration retention) const;
  /// There were records, or carried pieces, before the first entry that was passed on.
  [[nodiscard]] bool lacks_its_beginning() const { return lacks_its_beginning_; }

 private:
  /// Returns the last of them.
  Index pass_excerpts_through(Index last, const Consumer& consume);
  void pass(const storage::Entry& entry, const Consumer& consume);
  void extend_hole(Time until);
  [[nodiscard]] bool no_copy_saw(Index index) const;

  std::map<Index, history::Excerpt> excerpts_;
  std::vector<history::IncidentPage> last_pages_;  // Of each copy, without their excerpts.
  history::Evicted evicted_;
  std::optional<Time> never_kept_before_;
  Time last_sealed_{};
  Time oldest_page_ = forever;
  std::uint64_t fullest_pruned_ = 0;  // The bytes of a copy that has dropped pages.
  Index passed_ = 0;
  Index noted_ = 0;  // The last noteworthy entry that was passed on or found missing.
  Time last_whole_{};
  bool in_hole_ = false;
  bool lacks_its_beginning_ = false;
  std::vector<Hole> holes_;
};

}  // namespace tw::audit
