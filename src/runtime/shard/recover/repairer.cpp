#include "shard/recover/repairer.hpp"

#include <algorithm>
#include <ranges>

namespace tw::shard {
namespace {

/// Fewer than a lender's read-ahead keeps.
constexpr std::size_t stretches_at_a_time = 4;

}  // namespace

Repairer::Repairer(const CopyContext& copy) : copy_(copy), repairs_(*copy.log.repairs()) {
  repairs_.take_on();
}

Duration Repairer::poll(Duration now, Index needed_from) {
  if (!repairs_.has_damage()) {
    if (std::exchange(warned_, false)) {
      copy_.warn("its log has no known damage any more");
      stuck_ = false;
      answers_.clear();
      gathered_.clear();
    }
    return forever;
  }
  if (now < ask_at_) return ask_at_;
  if (!std::exchange(warned_, true)) copy_.warn(describe_damage());

  std::vector<storage::Damage> all = repairs_.damage();
  std::ranges::stable_partition(all, &storage::Damage::awaited);
  for (const storage::Damage& damage : all | std::views::take(stretches_at_a_time)) {
    if (damage.mending) continue;
    Answers& answers = answers_[damage.first];
    // Nothing is decided on answers from an earlier turn.
    if (answers.size() + 1 == copy_.spec.copies.size())
      do_without(damage, std::exchange(answers, {}), needed_from);
    for (const WorkerAddress copy : other_copies(copy_.spec, copy_.self.node))
      ask(copy, damage.first, damage.last);
  }
  return ask_at_ = now + copy_.spec.heartbeat();
}

void Repairer::do_without(const storage::Damage& damage, const Answers& answers, Index needed_from) {
  if (damage.segment_last < needed_from) {
    copy_.log.trim_before(damage.segment_last + 1);
    return;
  }
  stuck_ |= damage.awaited;
  // An only copy goes on for as long as it can: its next snapshots may make those entries needless.
  const bool gives_up =
      answers.empty() ? damage.awaited : std::ranges::all_of(answers, &Answers::value_type::second);
  if (gives_up && !std::exchange(gave_up_, true)) repairs_.give_up(damage.text);
}

void Repairer::ask(WorkerAddress copy, Index stretch, Index last) {
  const Fetch question{ForRepair{stretch}, stretch + gathered_[{stretch, copy.node}].size(), last};
  copy_.send(copy, Envelope::Kind::fetch, question);
}

Fetched Repairer::give(const Fetch& question, bool has_log, const Quantum& quantum) {
  const bool shares_damage = std::ranges::any_of(repairs_.damage(), [&](const storage::Damage& own) {
    return own.first <= question.last && question.first <= own.last;
  });
  const bool has_all =
      !shares_damage && copy_.log.first() <= question.first && question.last <= copy_.log.last();
  Fetched answer = read_range(question, copy_.log, has_all ? question.last : 0, quantum, std::identity{});
  // So two copies never give up together: each has its damage before it asks the other.
  answer.can_refill = has_log && !gave_up_ && !repairs_.has_damage();
  return answer;
}

void Repairer::on_fetched(WorkerAddress from, Fetched answer) {
  const Index stretch = std::get<ForRepair>(answer.question.use).stretch;
  const auto gathered = gathered_.find({stretch, from.node});
  if (gathered == gathered_.end() || answer.question.first != stretch + gathered->second.size()) return;
  const bool got_some = !answer.items.empty();
  std::ranges::move(answer.take_entries(), std::back_inserter(gathered->second));
  if (!answer.at_end) {
    if (got_some) ask(from, stretch, answer.question.last);
    return;
  }
  repairs_.mend(std::move(gathered_.extract(gathered).mapped()));
  answers_[stretch][from.node] = answer.can_refill;
}

std::string Repairer::describe_damage() const {
  return repairs_.has_damage() ? repairs_.damage().front().text : "";
}

}  // namespace tw::shard
