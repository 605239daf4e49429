#include "shard/recover/rebuilder.hpp"

#include <fmt/core.h>

#include "order/code.hpp"
#include "shard/lead/code_keeper.hpp"

namespace tw::shard {
namespace {

using namespace std::chrono_literals;

/// A portion of replay ends here, if its time is not up first.
constexpr std::size_t portion_bytes = 128 * std::size_t{1024};
/// After a refusal, whose cause may be outside the code.
constexpr Duration between_loads = 1s;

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
    return (replayer_ || begin()) && replay_portion(last, portion);
  } catch (const std::exception& error) {
    failure_ =
        fmt::format("entry {} of its log cannot be replayed: {}", next().value_or(log_.last()), error.what());
    abandon();
    return false;
  }
}

bool Rebuilder::prepare_to_lead() {
  if (replay_through(log_.last())) return true;
  return next() > log_.last() && !lacking_code() && load_portion(loaded_, false);
}

bool Rebuilder::try_own_code() { return wants_trial_ && has_read() && load_portion(tried_, true); }

bool Rebuilder::load_portion(std::uint32_t& next, bool only_of_other_code) {
  order::State& state = replayer_->state();
  if (!spec_.runs_python()) next = static_cast<std::uint32_t>(state.members.size());
  const Duration began = clock_.monotonic();
  if (began < next_load_at_) return false;
  for (; next < state.members.size(); ++next) {
    if (clock_.monotonic() - began >= portion_time) return true;
    if (only_of_other_code && !order::runs_with_other_code(state, next)) continue;
    const std::optional<std::string> failure = order::load_logged_state(state, next);
    if (!failure) continue;
    const std::string refusal = fmt::format(
        "this node cannot lead, since its code {} cannot take {} over: {}. Start it with the code {} again, "
        "or with mended code",
        code_name(order::own_code(state, next)), spec_.federates[next].name, *failure,
        code_name(state.made_by[next]));
    if (!std::exchange(refusal_, refusal)) observer_.warn(spec_, refusal);
    next_load_at_ = clock_.monotonic() + between_loads;
    break;
  }
  if (next == state.members.size()) refusal_.reset();
  wants_trial_ = false;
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
  return replayer_ ? shard::lacking_code(replayer_->state(), replayer_->tables(), next() > log_.last())
                   : std::nullopt;
}

void Rebuilder::look_for_code() {
  const std::optional<CodeId> code = lacking_code();
  if (!code) return;
  const bool is_applied = code == replayer_->state().applied.lacking;
  if ((is_applied ? codes_->find_for_new_steps(*code) : codes_->find(*code)) != nullptr) abandon();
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
  std::erase_if(distrusted_, [&](const auto& each) { return each.first != round->index; });
  for (const auto& [since, note] : distrusted_) order::distrust_code(replayer_->state(), note);
  begun_at_ = log_.last();
  loaded_ = 0;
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
    if (honour_releases(entry->index) || distrust_earlier_code()) {
      abandon();
      return true;
    }
  }
  return false;
}

bool Rebuilder::distrust_earlier_code() {
  order::State& state = replayer_->state();
  const std::size_t before = distrusted_.size();
  for (const auto& [federate, note] : state.quarantined) {
    if (codes_ != nullptr && state.made_by[federate] != order::own_code(state, federate) &&
        order::distrust_code(state, note))
      distrusted_.emplace(replayer_->round(), note);
  }
  return distrusted_.size() > before;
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
