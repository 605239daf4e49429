#include "backup/take.hpp"

#include <set>

#include "base/overloaded.hpp"
#include "base/text.hpp"
#include "old_formats/translator.hpp"

namespace tw::backup {
namespace {

using namespace std::chrono_literals;
using Stage = protocol::CutShard::Stage;

constexpr Duration between_renewals = protocol::backup_lease / 5;
/// The other shards would forget a stage that took longer.
constexpr Duration longest_stage = protocol::backup_lease / 3 * 2;
constexpr Duration for_one_request = 2s;
constexpr std::size_t record_bytes = std::size_t{1} << 20U;
/// So many cuts may be lost while they are copied, however long each has taken.
constexpr int most_lost_cuts = 3;

/// This try has failed, and another may not.
struct Setback : Error {
  using Error::Error;
};

/// Finds the modules that a restore of one shard needs.
class ModulesInUse {
 public:
  explicit ModulesInUse(const ShardSpec& spec) : translator_(spec), federates_(spec.federates.size()) {}

  void follow(ByteView records) {
    history::scan_records(
        translator_.translate(records),
        Overloaded{[&](const history::Snapshot& saved) { federates_.at(saved.federate) = {saved.schedule}; },
                   [&](const history::Rebind& note) { federates_.at(note.federate).schedule.apply(note); },
                   [&](const history::Switch& note) {
                     federates_.at(note.federate).schedule.switch_to(note.binding);
                   },
                   [&](const history::Step& step) {
                     Followed& federate = federates_.at(step.federate);
                     federate.of_steps.insert(federate.schedule.current.module);
                   }});
  }

  void add_to(std::set<CodeId>& modules) const {
    for (const Followed& federate : federates_) {
      modules.insert(federate.of_steps.begin(), federate.of_steps.end());
      for (const history::Span& span : federate.schedule.all()) modules.insert(span.binding.module);
    }
  }

 private:
  struct Followed {
    history::Schedule schedule;
    std::set<CodeId> of_steps{};  // Since its last snapshot.
  };

  old_formats::Translator translator_;
  std::vector<Followed> federates_;
};

/// One cut, and the copying of it.
class Attempt {
 public:
  Attempt(apply::Leaders& leaders, const TakeOptions& options)
      : leaders_(leaders), options_(options), number_(options.draw() | 1U) {}

  const std::vector<protocol::ShardCut>& cut() {
    const std::vector<protocol::ShardCut> prepared = ask_all(Stage::prepare);
    // By the second time no shard closes a session, so one that begins after it still stands at the cut.
    const std::vector<protocol::ShardCut> all_prepared = ask_all(Stage::prepare);
    ask_all(Stage::cut);
    renewed_at_ = leaders_.monotonic();
    cuts_ = ask_all(Stage::confirm);
    for (ShardId shard = 0; shard < shards_; ++shard) {
      // A request to prepare that came late can pass for the first.
      if (cuts_[shard].epoch != prepared[shard].epoch ||
          cuts_[shard].prepared_at != prepared[shard].prepared_at)
        throw Setback("shard {} has a new leader", shard);
      cuts_[shard].prepared_after = std::min(all_prepared[shard].prepared_after, cuts_[shard].last);
      // Settings do not travel on the links, so no mark keeps an `apply` from falling between two cuts.
      if (cuts_[shard].settings_version != cuts_.front().settings_version)
        throw Setback("shard {} has other settings than shard 0", shard);
    }
    return cuts_;
  }

  void copy_to(Writer& file) {
    told_at_ = paced_until_ = leaders_.monotonic();
    for (; next_shard_ < shards_; ++next_shard_) copy_shard(file);
    release();
    tell_progress();
    codes_.erase(unknown_code);
    for (const CodeId id : codes_) {
      Code code{id, options_.fetch_code(id)};
      if (code.files.empty())
        throw Setback(
            "no node within reach keeps the code {0}. Copy code/{0} to a node's folder, or `mend` the "
            "federates that wait for it",
            code_name(id));
      file.add(std::move(code));
    }
  }

  /// One that this misses lets go when its lease is over.
  void release() {
    next_shard_ = shards_;
    renew();
  }

 private:
  template <class Expected>
  static Expected answer_of(ShardId shard, apply::Leaders::Replies& replies) {
    const auto reply = replies.find(shard);
    if (reply == replies.end()) throw Setback("shard {} has no leader within reach", shard);
    if (auto* expected = std::get_if<Expected>(&reply->second)) return std::move(*expected);
    const auto* refused = std::get_if<protocol::Refused>(&reply->second);
    if (refused == nullptr) throw Error("shard {} gave the wrong kind of answer", shard);
    if (!refused->temporary) throw Error("shard {} refuses: {}", shard, refused->reason);
    throw Setback("shard {}: {}", shard, refused->reason);
  }

  std::vector<protocol::ShardCut> ask_all(Stage stage) {
    apply::Leaders::Requests requests;
    for (ShardId shard = 0; shard < shards_; ++shard) requests[shard] = protocol::CutShard{number_, stage};
    apply::Leaders::Replies replies =
        leaders_.insist(std::move(requests), std::min(options_.patience, longest_stage));
    std::vector<protocol::ShardCut> cuts(shards_);
    for (ShardId shard = 0; shard < shards_; ++shard)
      cuts[shard] = answer_of<protocol::ShardCut>(shard, replies);
    return cuts;
  }

  /// Also tells those that have been copied since the last time.
  void renew() {
    apply::Leaders::Requests requests;
    for (ShardId shard = std::exchange(released_before_, next_shard_); shard < shards_; ++shard)
      requests[shard] =
          protocol::KeepLog{number_, shard < next_shard_ ? std::nullopt : std::optional{cuts_[shard].first}};
    leaders_.insist(std::move(requests), for_one_request);
    renewed_at_ = leaders_.monotonic();
  }

  void tell_progress() {
    options_.progress(fmt::format("copied {} of {} shards, {:.1f} MB", next_shard_, shards_,
                                  static_cast<double>(bytes_) / 1e6));
    told_at_ = leaders_.monotonic();
  }

  /// A wait must not cost the leases.
  void wait_until(Duration end) {
    do {
      leaders_.sleep(std::clamp<Duration>(end - leaders_.monotonic(), 0s, 1s));
      if (leaders_.monotonic() >= renewed_at_ + between_renewals) renew();
      if (leaders_.monotonic() >= told_at_ + 1s) tell_progress();
    } while (leaders_.monotonic() < end);
  }

  std::vector<protocol::EntryPart> read(const protocol::ReadLog& request) {
    wait_until(paced_until_);
    const Duration began = leaders_.monotonic();
    for (Duration patience = for_one_request;; wait_until(leaders_.monotonic() + 2ms)) {
      if (leaders_.monotonic() - began > options_.patience)
        throw Setback("shard {} has no leader within reach that can read its log", next_shard_);
      apply::Leaders::Replies replies = leaders_.ask_next(next_shard_, request, patience);
      if (replies.empty()) {
        patience = std::min(2 * patience, longest_stage);
        continue;
      }
      auto piece = answer_of<protocol::LogPiece>(next_shard_, replies);
      std::size_t size = 0;
      for (const protocol::EntryPart& part : piece.parts) size += part.bytes.size();
      bytes_ += size;
      paced_until_ =
          std::max(paced_until_, began - 1ms) + Duration{size * std::nano::den / options_.bytes_per_second};
      if (!piece.parts.empty()) return std::move(piece.parts);
    }
  }

  void copy_shard(Writer& file) {
    const protocol::ShardCut& cut = cuts_[next_shard_];
    ShardPiece piece{next_shard_};
    std::uint64_t written_through = bytes_;
    ModulesInUse in_use{options_.shards[next_shard_]};
    Bytes entry;
    std::uint64_t left = 0;
    for (Index index = cut.first; index <= cut.last;) {
      for (protocol::EntryPart& part : read({index, entry.size(), cut.last})) {
        if (!entry.empty() && part.bytes.size() + part.left != left) throw_thinned();
        left = part.left;
        append(entry, part.bytes);
        if (left == 0) {
          ByteView records = entry;
          // A later round has kept only what was still needed then.
          if (history::take_header(records).round > cut.round && part.thin) throw_thinned();
          in_use.follow(records);
          entry.clear();
          ++index;
        }
        piece.parts.push_back(std::move(part));
      }
      if (bytes_ - written_through < record_bytes && index <= cut.last) continue;
      file.add(std::exchange(piece, {next_shard_}));
      written_through = bytes_;
    }
    in_use.add_to(codes_);
  }

  [[noreturn]] void throw_thinned() const {
    throw Setback("shard {} has not kept its log for the backup, as after a takeover or near its quota",
                  next_shard_);
  }

  apply::Leaders& leaders_;
  const TakeOptions& options_;
  std::uint64_t number_;
  ShardId shards_ = options_.shards.size();
  std::vector<protocol::ShardCut> cuts_;
  std::set<CodeId> codes_;  // A restore may need these.
  ShardId next_shard_ = 0;
  ShardId released_before_ = 0;
  std::uint64_t bytes_ = 0;
  Duration renewed_at_{};
  Duration told_at_{};
  Duration paced_until_{};
};

}  // namespace

std::optional<std::string> take(apply::Leaders& leaders, Head& head, Writer& file,
                                const TakeOptions& options) {
  Duration give_up_at = later_by(leaders.monotonic(), options.patience);
  std::string told;
  for (int lost_cuts = 0;;) {
    Attempt attempt{leaders, options};
    head.cuts.clear();
    try {
      head.cuts = attempt.cut();
      options.progress(fmt::format("cut {} shards at {}", options.shards.size(), to_text(head.tag())));
      file.begin(head);
      attempt.copy_to(file);
      return std::nullopt;
    } catch (const Setback& setback) {
      if (options.is_outdated()) return setback.what();
      attempt.release();
      if (!head.cuts.empty() && ++lost_cuts < most_lost_cuts)
        give_up_at = later_by(leaders.monotonic(), options.patience);
      if (leaders.monotonic() >= give_up_at) return setback.what();
      if (std::exchange(told, setback.what()) != setback.what()) options.progress(told + "; trying again");
    }
    // Two backups that have undone each other's cut do not do so again.
    leaders.sleep(100ms + 1ms * (options.draw() % 400));
  }
}

}  // namespace tw::backup
