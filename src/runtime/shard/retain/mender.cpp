#include "shard/retain/mender.hpp"

#include <algorithm>

namespace tw::shard {
namespace {

using namespace std::chrono_literals;

/// With a silent lender. For a large answer it doubles, up to what 1 MB/s would take.
constexpr Duration least_patience = 100ms;
constexpr Duration patience_per_byte = 1us;
constexpr Duration after_a_disk_read = 5ms;
constexpr Duration between_searches = 20ms;
constexpr std::size_t bytes_per_answer = std::size_t{1} << 20U;

struct GivenEntry {
  Term term = 0;
  Index needed_from = 0;
  bool thin = false;
  Bytes payload;
};

}  // namespace

struct Mender::Wanted {
  Index first = 0;  // Names the damage.
  Index from = 0;
  Index last = 0;
  std::uint64_t bytes = 0;  // A larger entry would be of no use.
  std::optional<storage::Anchor> anchor;
};

struct Mender::Given {
  Wanted wanted;
  std::vector<GivenEntry> entries;  // As many as it has in a row from `from` on, up to a limit.
  bool reading = false;             // The next is on its way from the disk.
  bool can_refill = false;
  bool alone = false;  // It can refill it without the third, on an operator's word.
};

Mender::Mender(const ShardSpec& spec, WorkerAddress self, storage::Log& log, Network& network,
               Observer& observer)
    : spec_(spec), log_(log), repairs_(*log.repairs()), network_(network), observer_(observer) {
  repairs_.take_on();
  for (const WorkerAddress copy : spec.copies) {
    if (copy != self) lenders_.push_back({copy, least_patience});
  }
}

void Mender::replace_peer(WorkerAddress former, WorkerAddress holder) {
  const auto lender = std::ranges::find(lenders_, former, &Lender::address);
  if (lender != lenders_.end()) *lender = {holder, least_patience};
  searches_.clear();
}

Duration Mender::poll(Duration now, Index needed_from) {
  if (!repairs_.has_damage()) {
    if (std::exchange(warned_, false)) observer_.warn(spec_, "its log has no known damage any more");
    searches_.clear();
    asking_ = stuck_ = false;
    return forever;
  }
  if (now < ask_at_) return ask_at_;
  if (!std::exchange(warned_, true)) observer_.warn(spec_, describe_damage());
  if (std::exchange(asking_, false)) {
    lenders_.front().patience *= 2;
    std::ranges::rotate(lenders_, lenders_.begin() + 1);
    // Nothing is decided on answers from before a silence.
    for (auto& [first, search] : searches_) search.refusals.clear();
    ++turn_;
  }

  const std::vector<storage::Damage> all = repairs_.damage();
  const storage::Damage& damage = choose(all);
  if (damage.mending) return ask_at_ = now + after_a_disk_read;
  Search& search = searches_[damage.first];
  if (search.last != damage.last) search = {damage.last};
  if (ask(damage, search, now)) return ask_at_;
  do_without(damage, search, needed_from);
  searches_.erase(damage.first);
  ++turn_;
  return ask_at_ = now + between_searches;
}

// They take turns, so that one which cannot be mended holds up no other.
const storage::Damage& Mender::choose(const std::vector<storage::Damage>& all) {
  std::erase_if(searches_, [&](const auto& search) {
    return !std::ranges::binary_search(all, search.first, {}, &storage::Damage::first);
  });
  const auto next = std::ranges::lower_bound(all, turn_, {}, &storage::Damage::first);
  const storage::Damage& chosen = next == all.end() ? all.front() : *next;
  turn_ = chosen.first;
  return chosen;
}

bool Mender::ask(const storage::Damage& damage, const Search& search, Duration now) {
  const Wanted wanted{damage.first, damage.first + search.found.size(), damage.last, damage.bytes,
                      damage.anchor};
  const auto willing = std::ranges::find_if(lenders_, [&](const Lender& lender) {
    const auto refusal = search.refusals.find(lender.address.node);
    return refusal == search.refusals.end() || refusal->second.of.value_or(wanted.from) != wanted.from;
  });
  if (willing == lenders_.end()) return false;
  std::ranges::rotate(lenders_, willing);
  network_.send(lenders_.front().address, to_other_copy(Envelope::Kind::entries_wanted, spec_.id, wanted),
                nullptr);
  asking_ = true;
  Duration& patience = lenders_.front().patience;
  patience = std::min(patience, least_patience + static_cast<std::int64_t>(damage.bytes) * patience_per_byte);
  ask_at_ = now + patience;
  return true;
}

void Mender::do_without(const storage::Damage& damage, const Search& search, Index needed_from) {
  if (damage.segment_last < needed_from) {
    log_.trim_before(damage.segment_last + 1);
    return;
  }
  // An only copy goes on for as long as it can: its next snapshots may make those entries needless.
  const bool gives_up =
      lenders_.empty()
          ? damage.awaited
          : std::ranges::all_of(search.refusals, [](const auto& each) { return each.second.can_refill; }) ||
                std::ranges::any_of(search.refusals, [](const auto& each) { return each.second.alone; });
  if (gives_up && !std::exchange(gave_up_, true)) repairs_.give_up(damage.text);
  stuck_ |= damage.awaited;
}

void Mender::on_peer_frame(WorkerAddress from, Envelope::Kind kind, ByteView message, Standing standing,
                           Duration now) {
  if (kind == Envelope::Kind::entries_wanted) return give(from, from_bytes<Wanted>(message), standing);
  take(from, from_bytes<Given>(message), now);
}

void Mender::give(WorkerAddress to, const Wanted& wanted, Standing standing) {
  // So two copies never give up together: each has its damage before it asks the other.
  Given given{.wanted = wanted, .can_refill = standing.has_log && !gave_up_ && !repairs_.has_damage()};
  given.alone = given.can_refill && standing.vouched;
  const std::vector<storage::Damage> own = repairs_.damage();
  const auto holds = [&](Index index, bool or_its_term) {
    return log_.first() <= index && index <= log_.last() &&
           std::ranges::none_of(own, [&](const storage::Damage& damage) {
             return damage.covers(index) && (!or_its_term || damage.anchor);
           });
  };
  const std::optional<storage::Anchor>& anchor = wanted.anchor;
  const bool same_log =
      !anchor || (holds(anchor->index, true) && log_.term_at(anchor->index) == anchor->term);
  std::size_t bytes = 0;
  for (Index index = wanted.from;
       same_log && index <= wanted.last && holds(index, false) && bytes < bytes_per_answer; ++index) {
    const std::optional<storage::Entry> entry = log_.read(index);
    given.reading = !entry;
    if (!entry || entry->payload->size() > wanted.bytes) break;
    given.entries.push_back({entry->term, entry->needed_from, entry->thin, *entry->payload});
    bytes += entry->payload->size();
  }
  network_.send(to, to_other_copy(Envelope::Kind::entries_given, spec_.id, given), nullptr);
}

void Mender::take(WorkerAddress from, Given given, Duration now) {
  const Wanted& wanted = given.wanted;
  const auto found = searches_.find(wanted.first);
  if (found == searches_.end()) return;
  Search& search = found->second;
  if (wanted.last != search.last || wanted.from != wanted.first + search.found.size()) return;
  if (from == lenders_.front().address && wanted.first == turn_ && std::exchange(asking_, false)) {
    lenders_.front().patience = least_patience;
    ask_at_ = now + (given.reading ? after_a_disk_read : Duration{});
  }
  if (given.entries.empty()) {
    if (!given.reading) search.refusals[from.node] = {wanted.from, given.can_refill, given.alone};
    return;
  }
  for (GivenEntry& entry : given.entries) {
    search.found.push_back({wanted.first + search.found.size(), entry.term, entry.needed_from, entry.thin,
                            std::make_shared<const Bytes>(std::move(entry.payload))});
  }
  if (search.found.back().index < search.last) return;
  repairs_.mend(std::exchange(search.found, {}));
  search.refusals[from.node] = {std::nullopt, given.can_refill,
                                given.alone};  // It counts only if the damage stays.
}

std::string Mender::describe_damage() const {
  return repairs_.has_damage() ? repairs_.damage().front().text : "";
}

}  // namespace tw::shard
