#include "health/tally.hpp"

#include "base/units.hpp"
#include "health/schedule.hpp"
#include "health/verdict.hpp"

namespace tw::health {

using protocol::Obstacle;
using protocol::Owing;

namespace {

/// For a sink with a command period and no budget, from when its command is due.
Duration time_to_starve(const FederateSpec& sink) {
  return sink.deadline == forever ? grace : later_by(sink.deadline, grace);
}

}  // namespace

Tally::Tally(const Legend& legend, const ShardSpec& shard)
    : legend_(legend), shard_(shard), debtor_of_(shard.federates.size(), none) {
  begin();
}

void Tally::begin() {
  began_.reset();
  informed_ = {legend_, shard_};
  overdue_.clear();
  unheard_since_.clear();
  books_.clear();
  for (const auto& [budget, rate] : scheduled_per_second(legend_, shard_))
    books_.push_back({.budget = budget, .scheduled_per_second = rate});
  debtors_.clear();
  for (std::uint32_t federate = 0; federate < shard_.federates.size(); ++federate) {
    const FederateSpec& spec = shard_.federates[federate];
    if (spec.budget == none) continue;
    const auto book = std::ranges::lower_bound(books_, spec.budget, {}, &Book::budget) - books_.begin();
    const Legend::Ancestry ancestry = legend_.ancestry_of(legend_.class_of(shard_, spec));
    debtor_of_[federate] = debtors_.size();
    debtors_.push_back(
        {{{}, period_of(spec), ancestry.period, {}}, federate, static_cast<std::uint32_t>(book)});
  }
  set_limits();
}

void Tally::take(const history::SharedSettings& settings) {
  for (std::size_t at = 0; at < std::min(legend_.budgets.size(), settings.budgets.size()); ++at)
    legend_.budgets[at].within = settings.budgets[at];
  for (std::size_t at = 0; at < std::min(legend_.ancestries.size(), settings.planned_waits.size()); ++at)
    legend_.ancestries[at].planned_wait = settings.planned_waits[at];
  set_limits();
}

void Tally::set_limits() {
  starvation_shows_in_ = {};
  for (const FederateSpec& spec : shard_.federates) {
    if (spec.budget == none && spec.command_period > Duration{})
      starvation_shows_in_ =
          std::max(starvation_shows_in_, later_by(time_to_starve(spec), spec.command_period));
  }
  for (Debtor& debtor : debtors_) {
    const FederateSpec& spec = shard_.federates[debtor.federate];
    const Duration within = legend_.budgets[spec.budget].within;
    const Legend::Ancestry ancestry = legend_.ancestry_of(legend_.class_of(shard_, spec));
    debtor.account.set_limits(within,
                              ancestry.client_tags ? forever : later_by(ancestry.planned_wait, grace));
    if (spec.command_period == Duration{}) continue;
    Duration late = later_by(within, grace);
    if (spec.deadline != forever) late = std::max(late, spec.deadline);
    starvation_shows_in_ = std::max(starvation_shows_in_, later_by(late, spec.command_period));
  }
}

void Tally::review(Time now, std::span<const Owing> behind, const OnMissed& on_missed) {
  if (!began_) {
    began_ = now;
    for (Book& book : books_) book.open.began = now;
  }
  overdue_.clear();
  starving_.clear();
  for (Book& book : books_) book.overdue = 0;
  for (const Owing& owing : behind) {
    // Nothing is owed past a stop that comes off.
    if (owing.obstacle == Obstacle::stop && now - owing.since <= grace) continue;
    const std::optional<Duration> past_budget = charge(owing, now, on_missed);
    // These are troubles in their own right.
    if (owing.obstacle == Obstacle::commit || owing.obstacle == Obstacle::stop ||
        owing.obstacle == Obstacle::quarantine)
      continue;
    if (past_budget || holds_too_long(owing, now)) {
      note(overdue_, owing, past_budget.value_or(now - owing.since));
    } else if (owing.obstacle == Obstacle::no_command || owing.obstacle == Obstacle::input) {
      note(starving_, owing, now - owing.since);
    }
  }
  turn_page(now);
  find_lasting_misses(now);
}

std::optional<Duration> Tally::charge(const Owing& owing, Time now, const OnMissed& on_missed) {
  if (debtor_of_[owing.federate] == none) return std::nullopt;
  Debtor& debtor = debtors_[debtor_of_[owing.federate]];
  debtor.account.learn(owing.beat);
  const Time owed_since = debtor.account.first_owed(owing, now);
  // The leader before has counted the misses until then.
  const Time uncounted =
      owing.held_since == forever ? std::max(owed_since, began_.value_or(now)) : owed_since;
  // Frontiers are not logged, so a new leader may only not have heard yet how far a sender had got.
  const Time first = owing.heard ? owed_since : uncounted;
  const Time deadline = later_by(first, debtor.account.within());
  if (deadline >= now) return std::nullopt;
  Book& book = books_[debtor.book];
  const std::uint64_t missed = debtor.account.write_off(uncounted, now);
  ++book.overdue;
  count(debtor, {missed, 0});
  if (missed > 0) on_missed(owing.federate, missed, debtor.account.written_off());
  return deadline + grace < now ? std::optional{now - first} : std::nullopt;
}

bool Tally::holds_too_long(const Owing& owing, Time now) const {
  const FederateSpec& spec = shard_.federates[owing.federate];
  if (spec.budget == none && spec.command_period > Duration{} && owing.held_since == forever)
    return later_by(std::max(owing.since, began_.value_or(now)), time_to_starve(spec)) < now;
  Duration allowed = later_by(owing.maxwait, grace);
  if (owing.maxwait == forever && spec.budget == none)
    allowed = later_by(legend_.ancestry_of(legend_.class_of(shard_, spec)).planned_wait, open_ended_patience);
  return later_by(owing.held_since, allowed) < now;
}

void Tally::note(ByClass& all, const Owing& owing, Duration behind) const {
  const FederateSpec& spec = shard_.federates[owing.federate];
  const std::uint32_t federate_class = legend_.class_of(shard_, spec);
  protocol::Overdue& kept = all[{federate_class, owing.obstacle}];
  if (owing.obstacle == Obstacle::failing_sink || spec.command_period > Duration{})
    kept.sinks.push_back(spec.name);
  if (++kept.count > 1 && behind <= kept.behind) return;
  kept = {legend_.classes[federate_class],
          owing.obstacle,
          kept.count,
          spec.name,
          behind,
          owing.awaited == none ? "" : shard_.channel_name(owing.awaited),
          std::move(kept.sinks)};
}

void Tally::turn_page(Time now) {
  // A little under a second, since that is how often it is called. The clock may also have been set back.
  if (books_.empty() || std::chrono::abs(now - books_.front().open.began) < std::chrono::milliseconds{900})
    return;
  for (Debtor& debtor : debtors_) debtor.bouts.add(std::exchange(debtor.open, {}), now);
  for (Book& book : books_) {
    const Second& second = book.past.emplace_back(std::exchange(book.open, {now}));
    book.missing_since =
        second.work.is_under(tolerable_share) ? std::min(book.missing_since, second.began) : forever;
    book.bouts.add(second.work, now);
    std::erase_if(book.past,
                  [&](const Second& old) { return std::chrono::abs(now - old.began) > recent_span; });
  }
}

void Tally::find_lasting_misses(Time now) {
  std::vector<const Debtor*> worst(books_.size());
  const auto rank = [now](const Debtor& debtor) {
    const Account& account = debtor.account;
    return std::tuple{account.keeps_missing(now) || debtor.bouts.keep_coming(), -account.missing_since(),
                      account.missed_at()};
  };
  for (const Debtor& debtor : debtors_) {
    const Debtor*& kept = worst[debtor.book];
    if (kept == nullptr || rank(debtor) > rank(*kept)) kept = &debtor;
  }
  for (std::size_t place = 0; place < books_.size(); ++place) {
    Book& book = books_[place];
    const bool lasts = later_by(book.missing_since, lasting) <= book.open.began || book.bouts.keep_coming() ||
                       std::get<bool>(rank(*worst[place]));
    book.keeps_missing = lasts ? worst[place]->federate : none;
    book.missing.clear();
  }
  for (const Debtor& debtor : debtors_) {
    Book& book = books_[debtor.book];
    const bool misses = debtor.account.missed_at() > now - grace || debtor.bouts.keep_coming() ||
                        debtor.account.keeps_missing(now);
    if (book.keeps_missing == debtor.federate || (book.keeps_missing != none && misses))
      book.missing.push_back(debtor.federate);
  }
}

protocol::BudgetStanding Tally::standing_of(const Book& book) const {
  const Legend::NamedBudget& budget = legend_.budgets[book.budget];
  Work work = book.open.work;
  for (const Second& second : book.past) work.add(second.work);
  protocol::BudgetStanding standing{book.budget, budget.name,  budget.within,
                                    work.owed,   work.on_time, book.overdue};
  if (book.keeps_missing != none) standing.keeps_missing = shard_.federates[book.keeps_missing].name;
  standing.missing = book.missing;
  return standing;
}

std::vector<ShardId> Tally::long_unheard(const std::vector<ShardId>& unheard, Duration now) {
  const std::map<ShardId, Duration> before = std::exchange(unheard_since_, {});
  std::vector<ShardId> cut_off;
  for (const ShardId sender : unheard) {
    const auto found = before.find(sender);
    const Duration since = unheard_since_[sender] = found == before.end() ? now : found->second;
    if (now - since > patience_with_shard(shard_.realtime)) cut_off.push_back(sender);
  }
  return cut_off;
}

void Tally::describe(protocol::ShardStatus& status, NodeId node, Duration now) {
  protocol::Standing& standing = status.standing;
  if (lacks_leader(status, node)) {
    if (!leaderless_since_) leaderless_since_ = now;
    const double seconds = in_seconds(std::clamp(now - *leaderless_since_, Duration{}, recent_span));
    for (const Book& book : books_) {
      const Legend::NamedBudget& budget = legend_.budgets[book.budget];
      standing.budgets.push_back({book.budget, budget.name, budget.within,
                                  static_cast<std::uint64_t>(book.scheduled_per_second * seconds)});
    }
    return;
  }
  leaderless_since_.reset();
  if (!status.serving) return;
  for (const auto& [subject, overdue] : overdue_) standing.overdue.push_back(overdue);
  for (const auto& [subject, starving] : starving_) standing.starving.push_back(starving);
  for (const Book& book : books_) standing.budgets.push_back(standing_of(book));
  standing.informed = informed_.standings();
  standing.starvation_shows_in = starvation_shows_in_;
  standing.cut_off = long_unheard(status.unheard, now);
}

}  // namespace tw::health
