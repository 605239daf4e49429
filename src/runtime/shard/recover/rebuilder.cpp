#include "shard/recover/rebuilder.hpp"

#include <fmt/core.h>

#include "order/binding.hpp"

namespace tw::shard {
namespace {

using namespace std::chrono_literals;

/// A portion of replay ends here, if its time is not up first.
constexpr std::size_t portion_bytes = 128 * std::size_t{1024};

}  // namespace

bool Rebuilder::replay_through(Index last, Duration portion) {
  if (replayer_ && !fits_log()) abandon();
  // One with a barred federate must not pass over its release.
  const bool is_unfed = replayer_ && !has_read() && barred_.empty();
  if (lacking_code() || is_unfed) {
    // Later snapshots may not need the code that is lacking, or that has since been quarantined.
    const Round* round = rounds_.latest(log_);
    if (round != nullptr && round->index != replayer_->round()) abandon();
  }
  try {
    if ((replayer_ || begin()) && replay_portion(last, portion)) return true;
    // Short of the end, the log may yet quarantine a federate, or give it another binding.
    if (next() > log_.last() && !lacking_code()) start_portion(warmed_, portion, false);
    return false;
  } catch (const std::exception& error) {
    failure_ =
        fmt::format("entry {} of its log cannot be replayed: {}", next().value_or(log_.last()), error.what());
    abandon();
    return false;
  }
}

bool Rebuilder::prepare_to_lead() {
  if (replay_through(log_.last())) return true;
  // A pinned shard's log shows no start that its node has missed, and no other can bind its sinks.
  if (spec_.pinned && has_old_sinks() && codes_ != nullptr && !codes_->has_heard_of_missed_starts()) {
    awaits_load_ = true;
    return false;
  }
  return next() > log_.last() && !lacking_code() && start_portion(loaded_, portion_time, true);
}

bool Rebuilder::start_portion(std::uint32_t& next, Duration portion, bool with_python) {
  order::State& state = replayer_->state();
  const Duration began = clock_.monotonic();
  awaits_load_ = false;
  for (; next < state.members.size(); ++next) {
    const order::Member& member = state.members[next];
    if (member.type->kind != abi::Kind::federate ||
        (member.type->logs_state ? !with_python : member.instance != nullptr))
      continue;
    if (clock_.monotonic() - began >= portion) return true;
    awaits_load_ = !order::warm_up(state, next);
    if (awaits_load_) break;
  }
  return false;
}

std::optional<Index> Rebuilder::next() const {
  return replayer_ ? std::optional{replayer_->next()} : std::nullopt;
}

bool Rebuilder::differs() const {
  return replayer_ && std::ranges::any_of(replayer_->state().broken, [&](const auto& each) {
           return !replayer_->state().members[each.first].quarantined;
         });
}

bool Rebuilder::is_overtaken() {
  const Round* round = replayer_ ? rounds_.latest(log_) : nullptr;
  return round != nullptr && round->replay_from() > replayer_->next();
}

std::optional<CodeId> Rebuilder::lacking_code() const {
  if (!replayer_ || codes_ == nullptr) return std::nullopt;
  const order::State& state = replayer_->state();
  // One that is in quarantine needs no code until its release.
  for (const auto& [federate, code] : state.lacking) {
    if (!state.members[federate].quarantined) return code;
  }
  // Format 1 named no code, so only an operator can say that the first modules made what a lease has lost.
  const history::Lease& lease = replayer_->tables().lease;
  if (!lease.in_force() || next() <= log_.last() || codes_->stand_in_for(unknown_code).catalog != nullptr)
    return std::nullopt;
  for (std::uint32_t federate = 0; federate < state.members.size(); ++federate) {
    const order::Member& member = state.members[federate];
    if (member.type->kind == abi::Kind::federate && !member.quarantined && member.floor.time < lease.until &&
        state.schedules[federate].current.module == unknown_code)
      return unknown_code;
  }
  return std::nullopt;
}

bool Rebuilder::has_missed_sinks_modules() const {
  return has_old_sinks() && !spec_.pinned && replayer_->last_term() > term_at_start_;
}

bool Rebuilder::has_old_sinks() const {
  if (!replayer_ || !replayer_->is_amid_old_entries()) return false;
  return std::ranges::any_of(spec_.federates, [this](const FederateSpec& federate) {
    return spec_.types[federate.type].kind == abi::Kind::sink && order::has_schedule(spec_, federate);
  });
}

bool Rebuilder::is_loading() {
  if (!replayer_ || codes_ == nullptr) return false;
  std::erase_if(loading_, [this](CodeId module) { return !codes_->find(module).is_loading; });
  return !loading_.empty();
}

void Rebuilder::look_for_code() {
  const std::optional<CodeId> code = lacking_code();
  if (!code) return;
  const CodeStore::Found found = order::find_for_replay(*codes_, *code).first;
  awaits_load_ = found.is_loading;
  if (found.catalog != nullptr) abandon();
}

std::optional<Rebuilder::Rebuilt> Rebuilder::finish() {
  if (!replayer_ || replayer_->next() <= log_.last() || loaded_ < spec_.federates.size()) return std::nullopt;
  const Round* round = rounds_.latest(log_);
  if (round == nullptr) return std::nullopt;
  return Rebuilt{std::move(replayer_), *round};
}

void Rebuilder::bar(std::uint32_t federate, order::Failure failure, std::optional<order::BarDate> date) {
  if (replayer_ && !replayer_->state().broken.contains(federate)) abandon();
  barred_[federate] = std::move(failure);
  date_bar(federate, date && date->entry <= log_.last() ? *date : order::BarDate{log_.last()});
}

void Rebuilder::date_bar(std::uint32_t federate, order::BarDate date) {
  barred_at_[federate] = date;
  observer_.bar_dated(spec_, federate, date);
}

void Rebuilder::lift_bar(std::uint32_t federate) {
  barred_at_.erase(federate);
  barred_.erase(federate);
  observer_.unbarred(spec_, federate);
}

// A takeover that was cut short has replayed entries that may since have been replaced.
bool Rebuilder::fits_log() const {
  const Index fed = replayer_->next() - 1;
  if (replayer_->next() < log_.first()) return false;
  return !replayer_->last_term() || (fed <= log_.last() && log_.term_at(fed) == replayer_->last_term());
}

bool Rebuilder::begin() {
  const Round* round = rounds_.latest(log_);
  if (round == nullptr || round->replay_from() < log_.first()) return false;
  honour_releases_before(*round);
  replayer_ = std::make_unique<Replayer>(spec_, catalog_, shelf_, *round, barred_, codes_);
  replayer_->state().interrupted = &interrupted_;
  begun_at_ = log_.last();
  loaded_ = warmed_ = 0;
  loading_ = round->checkpoint.modules;
  return true;
}

bool Rebuilder::replay_portion(Index last, Duration portion) {
  const Duration began = clock_.monotonic();
  for (std::size_t bytes = 0; replayer_->next() <= last;) {
    if (bytes >= portion_bytes || clock_.monotonic() - began >= portion || shelf_.is_behind()) return true;
    const std::optional<storage::Entry> entry = log_.read(replayer_->next());
    if (!entry) return false;
    if (!replayer_->can_use(*entry)) {
      abandon();
      return false;
    }
    replayer_->feed(*entry);
    loaded_ = 0;
    bytes += entry->payload->size();
    note_quarantines(entry->index);
    if (honour_releases(entry->index)) {
      abandon();
      return true;
    }
  }
  return false;
}

void Rebuilder::note_quarantines(Index index) {
  for (const auto& [federate, date] : barred_at_) {
    if (!date.quarantined && index >= date.entry && replayer_->state().quarantined.contains(federate))
      date_bar(federate, {index, true});
  }
}

void Rebuilder::honour_releases_before(const Round& round) {
  for (auto next = barred_at_.begin(); next != barred_at_.end();) {
    const auto [federate, date] = *next++;
    if (date.quarantined && round.done.checkpoint > date.entry &&
        std::ranges::count(round.checkpoint.quarantined, federate, &history::Quarantine::federate) == 0)
      lift_bar(federate);
  }
}

bool Rebuilder::honour_releases(Index index) {
  bool afresh = false;
  for (const std::uint32_t federate : replayer_->released()) {
    const auto bar = barred_at_.find(federate);
    if (bar == barred_at_.end()) {
      afresh |= index > begun_at_;
    } else if (index > bar->second.entry) {
      lift_bar(federate);
      afresh = true;
    }
  }
  return afresh;
}

}  // namespace tw::shard
