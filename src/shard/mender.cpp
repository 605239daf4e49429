#include "shard/mender.hpp"

#include <algorithm>
#include <ranges>

namespace tw::shard {
namespace {

constexpr Duration ask_every = std::chrono::milliseconds{20};
/// Fewer than a lender's read-ahead keeps.
constexpr std::size_t stretches_at_a_time = 4;

struct GivenEntry {
  Term term = 0;
  Index needed_from = 0;
  bool thin = false;
  Bytes payload;
};

}  // namespace

struct Mender::Wanted {
  Index first = 0;
  Index last = 0;
};

struct Mender::Given {
  Wanted wanted;
  std::vector<GivenEntry> entries;  // None if the copy lacks any of them.
  bool can_refill = false;
};

Mender::Mender(const ShardSpec& spec, WorkerAddress self, storage::Log& log, Network& network,
               Observer& observer)
    : spec_(spec), self_(self), log_(log), repairs_(*log.repairs()), network_(network), observer_(observer) {
  repairs_.take_on();
}

Duration Mender::poll(Duration now, Index needed_from) {
  if (!repairs_.has_damage()) {
    if (std::exchange(warned_, false)) {
      observer_.warn(spec_, "its log has no known damage any more");
      answers_.clear();
    }
    return forever;
  }
  if (now < ask_at_) return ask_at_;
  if (!std::exchange(warned_, true)) observer_.warn(spec_, describe_damage());

  std::vector<storage::Damage> all = repairs_.damage();
  std::ranges::stable_partition(all, &storage::Damage::awaited);
  for (const storage::Damage& damage : all | std::views::take(stretches_at_a_time)) {
    if (damage.mending) continue;
    Answers& answers = answers_[damage.first];
    // Nothing is decided on answers from an earlier turn.
    if (answers.size() + 1 == spec_.copies.size())
      do_without(damage, std::exchange(answers, {}), needed_from);
    const Bytes frame =
        to_other_copy(Envelope::Kind::entries_wanted, spec_.id, Wanted{damage.first, damage.last});
    for (const WorkerAddress copy : spec_.copies) {
      if (copy != self_) network_.send(copy, frame, nullptr);
    }
  }
  return ask_at_ = now + ask_every;
}

void Mender::do_without(const storage::Damage& damage, const Answers& answers, Index needed_from) {
  if (damage.segment_last < needed_from) {
    log_.trim_before(damage.segment_last + 1);
    return;
  }
  // An only copy goes on for as long as it can: its next snapshots may make those entries needless.
  const bool gives_up =
      answers.empty() ? damage.awaited : std::ranges::all_of(answers, &Answers::value_type::second);
  if (gives_up && !std::exchange(gave_up_, true)) repairs_.give_up(damage.text);
}

void Mender::on_peer_frame(WorkerAddress from, Envelope::Kind kind, ByteView message, bool has_log) {
  if (kind == Envelope::Kind::entries_wanted) return give(from, from_bytes<Wanted>(message), has_log);
  take(from, from_bytes<Given>(message));
}

void Mender::give(WorkerAddress to, const Wanted& wanted, bool has_log) {
  // So two copies never give up together: each has its damage before it asks the other.
  Given given{wanted, {}, has_log && !gave_up_ && !repairs_.has_damage()};

  const bool shares_damage = std::ranges::any_of(repairs_.damage(), [&](const storage::Damage& own) {
    return own.first <= wanted.last && wanted.first <= own.last;
  });
  if (!shares_damage && log_.first() <= wanted.first && wanted.last <= log_.last()) {
    // A stretch may be more than the log keeps in memory, so what has been read is held from turn to turn.
    if (gathered_.size() > 2 * stretches_at_a_time) gathered_.clear();
    const auto held = gathered_.try_emplace({wanted.first, wanted.last}).first;
    while (held->second.size() <= wanted.last - wanted.first) {
      std::optional<storage::Entry> entry = log_.read(wanted.first + held->second.size());
      if (!entry) return;  // It is on its way from the disk, and will be asked for again.
      held->second.push_back(std::move(*entry));
    }
    for (const storage::Entry& entry : held->second)
      given.entries.push_back({entry.term, entry.needed_from, entry.thin, *entry.payload});
    gathered_.erase(held);
  }
  network_.send(to, to_other_copy(Envelope::Kind::entries_given, spec_.id, given), nullptr);
}

void Mender::take(WorkerAddress from, Given given) {
  std::vector<storage::Entry> entries;
  entries.reserve(given.entries.size());
  for (GivenEntry& entry : given.entries) {
    entries.push_back({given.wanted.first + entries.size(), entry.term, entry.needed_from, entry.thin,
                       std::make_shared<const Bytes>(std::move(entry.payload))});
  }
  repairs_.mend(std::move(entries));
  const auto asked = answers_.find(given.wanted.first);
  if (asked != answers_.end()) asked->second[from.node] = given.can_refill;
}

std::string Mender::describe_damage() const {
  return repairs_.has_damage() ? repairs_.damage().front().text : "";
}

}  // namespace tw::shard
