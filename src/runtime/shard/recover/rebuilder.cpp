#include "shard/recover/rebuilder.hpp"

#include <fmt/core.h>

#include "shard/lead/code_keeper.hpp"

namespace tw::shard {
namespace {

bool shows_small_states(const Round& round) { return round.index != 0 && round.done.stragglers.empty(); }

}  // namespace

bool Rebuilder::replay_through(Index last, const Quantum& quantum) {
  if (is_busy()) return false;
  try {
    if (work_ && (!review() || !fits_log())) abandon();
    if (later_snapshots_may_help()) abandon();
    if (!work_ && !begin()) return false;
    if (may_be_large_ && !is_busy()) look_at_sizes();
    const bool more = !is_busy() && feed(last, quantum);
    if (!work_ || is_busy()) return false;
    if (review()) return more;
    abandon();
    return true;
  } catch (const std::exception& error) {
    failure_ = fmt::format("its log cannot be replayed from entry {} on: {}", next().value_or(log_.last()),
                           error.what());
    abandon();
    return false;
  }
}

std::optional<Rebuilder::Rebuilt> Rebuilder::finish() {
  if (!work_ || !reviewed_ || next_ <= log_.last()) return std::nullopt;
  const Round* round = rounds_.latest(log_);
  if (round == nullptr) return std::nullopt;
  if (may_be_large_ && long_work_.side != nullptr && !std::exchange(measured_, true)) {
    reviewed_ = false;
    work_->run(true, [](const std::unique_ptr<Replayer>& whole) { whole->measure_states(); });
    return std::nullopt;
  }
  Replayer* const done = &replayer();
  lent_ = std::exchange(work_, nullptr);
  return Rebuilt{{lent_, done}, *round};
}

void Rebuilder::take_back(Index last, Term term) {
  work_ = std::exchange(lent_, nullptr);
  replayer().go_on_after(last, term);
  begun_at_ = last;
  next_ = last + 1;
  reviewed_ = measured_ = false;
  may_be_large_ = true;
}

void Rebuilder::bar(std::uint32_t federate, std::string reason) {
  if (work_ && !(reviewed_ && replayer().state().broken.contains(federate))) abandon();
  barred_[federate] = std::move(reason);
  barred_at_[federate] = log_.last();
}

// A takeover that was cut short has replayed entries that may since have been replaced.
bool Rebuilder::fits_log() const {
  const Index fed = replayer().next() - 1;
  if (fed + 1 < log_.first() || (measured_ && fed != log_.last())) return false;
  return !replayer().last_term() || (fed <= log_.last() && log_.term_at(fed) == replayer().last_term());
}

// They may not need the code that is lacking, and are right whatever went differently here before them.
bool Rebuilder::later_snapshots_may_help() {
  if (!lacking_code(false) && !differs()) return false;
  const Round* round = rounds_.latest(log_);
  if (round == nullptr || round->index == replayer().round()) return false;
  return lacking_code(false) || round->snapshot_from(difference_->federate) >= difference_->before;
}

bool Rebuilder::begin() {
  const Round* round = rounds_.latest(log_);
  if (round == nullptr || round->replay_from() < log_.first()) return false;
  std::erase_if(written_off_, [&](const auto& each) { return each.first != round->index; });
  begun_at_ = log_.last();
  next_ = round->replay_from();
  lacking_ = {};
  difference_.reset();
  reviewed_ = measured_ = false;
  may_be_large_ = !shows_small_states(*round);
  work_ = std::make_shared<SideWork<std::unique_ptr<Replayer>>>(long_work_.side);
  work_->run(spec_.federates.size() * sizeof(order::Member) > long_work_.from_bytes,
             [&spec = spec_, &catalog = catalog_, &shelf = shelf_, codes = codes_, round = *round,
              barred = barred_, written_off = written_off_](std::unique_ptr<Replayer>& made) {
               made = std::make_unique<Replayer>(spec, catalog, shelf, round, barred, codes);
               for (const auto& [since, federate] : written_off) made->state().written_off.insert(federate);
             });
  return true;
}

// A heir goes on for long after the round that it began with.
void Rebuilder::look_at_sizes() {
  const Round* round = rounds_.latest(log_);
  may_be_large_ = round == nullptr || round->index >= replayer().first_unrun() || !shows_small_states(*round);
}

bool Rebuilder::feed(Index last, const Quantum& quantum) {
  std::vector<storage::Entry> for_side;
  bool more = false;
  for (Index index = replayer().next(); index <= last && !more; more = ++index <= last && quantum.is_over()) {
    std::optional<storage::Entry> entry = log_.read(index);
    if (!entry) break;
    if (!replayer().can_use(*entry)) {
      abandon();
      return false;
    }
    reviewed_ = false;
    const bool is_long = may_be_large_ || entry->payload->size() > long_work_.from_bytes;
    if (long_work_.side != nullptr && (is_long || !for_side.empty())) {
      for_side.push_back(std::move(*entry));
    } else {
      replayer().feed(*entry);
      if (replayer().has_findings()) return true;
    }
  }
  if (for_side.empty()) return more;
  work_->run(true, [entries = std::move(for_side)](const std::unique_ptr<Replayer>& fed) {
    for (auto entry = entries.begin(); entry != entries.end() && !fed->has_findings(); ++entry)
      fed->feed(*entry);
  });
  return more;
}

bool Rebuilder::review() {
  if (std::exchange(reviewed_, true)) return true;
  Replayer& replayed = replayer();
  next_ = replayed.first_unrun();
  lacking_ = {shard::lacking_code(replayed.state(), replayed.tables(), false),
              shard::lacking_code(replayed.state(), replayed.tables(), true)};
  note_difference();
  const Replayer::Findings findings = replayed.take_findings();
  bool afresh = !findings.to_write_off.empty();
  for (const std::uint32_t federate : findings.to_write_off) written_off_.emplace(replayed.round(), federate);
  for (const auto& [federate, index] : findings.released) afresh |= honour_release(federate, index);
  return !afresh;
}

void Rebuilder::note_difference() {
  const order::State& state = replayer().state();
  const auto is_news = [&](std::uint32_t federate) {
    return !state.members[federate].quarantined && !barred_.contains(federate);
  };
  if (difference_ && is_news(difference_->federate)) return;
  difference_.reset();
  for (const auto& [federate, failure] : state.broken) {
    if (!difference_ && is_news(federate)) difference_ = {federate, next_};
  }
}

bool Rebuilder::honour_release(std::uint32_t federate, Index index) {
  const auto bar = barred_at_.find(federate);
  if (bar == barred_at_.end()) return index > begun_at_;
  if (index <= bar->second) return false;
  barred_at_.erase(bar);
  barred_.erase(federate);
  observer_.unbarred(spec_, federate);
  return true;
}

}  // namespace tw::shard
