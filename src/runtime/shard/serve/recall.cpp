#include "shard/serve/recall.hpp"

#include <algorithm>

#include "tagwarden/codec.hpp"

namespace tw::shard {
namespace {

using namespace std::chrono_literals;

constexpr Duration after_a_disk_read = 2ms;
constexpr Duration resend_after = 100ms;
/// For a copy that is silent, or that is up but gets nowhere.
constexpr Duration patience = 2s;
constexpr Index no_entry = std::numeric_limits<Index>::max();

}  // namespace

Recalled answer(Recall question, const ShardSpec& spec, storage::Log& log, Index committed) {
  if (!are_outputs(question.channels, spec))
    throw DecodeError("a recall names an output that the shard does not have");
  const Index wanted = question.from.cursor.index;
  Recalled result{.gone = wanted < log.first() || wanted > log.last(), .after = question.from};
  if (wanted < log.first()) result.first = log.first();
  if (!result.gone) {
    const Reading::Progress progress = Reading{question.channels, spec}.collect(
        log, std::min(question.through, committed), std::nullopt, result.after, result.messages);
    result.gone = progress == Reading::Progress::lost;
  }
  result.question = std::move(question);
  return result;
}

Lenders::Lenders(const ShardSpec& spec, NodeId self, Duration now) : copies_(spec.copies), ask_at_(now) {
  std::erase_if(copies_, [self](WorkerAddress copy) { return copy.node == self; });
}

std::optional<WorkerAddress> Lenders::poll(Duration now, bool patient) {
  if (give_up_at_ && now >= *give_up_at_) {
    if (!patient) lacking_.emplace(copies_.front().node, no_entry);
    stuck_ = true;
    turn_to_next(now);
  }
  if (exhausted() || now < ask_at_) return std::nullopt;
  ask_at_ = now + resend_after;
  if (!give_up_at_) give_up_at_ = now + patience;
  return copies_.front();
}

void Lenders::on_answer(WorkerAddress from, const Recalled& answer, Duration now) {
  if (answer.after != answer.question.from) {
    lacking_.clear();
    stuck_ = false;
    give_up_at_.reset();
    ask_at_ = now;
  } else if (exhausted() || from != copies_.front()) {
    return;
  } else if (answer.gone) {
    lacking_[from.node] = answer.first.value_or(no_entry);
    turn_to_next(now);
  } else {
    ask_at_ = now + after_a_disk_read;
  }
}

Index Lenders::earliest() const {
  Index earliest = no_entry;
  for (const auto& [node, first] : lacking_) earliest = std::min(earliest, first);
  return earliest;
}

void Lenders::turn_to_next(Duration now) {
  do {
    std::ranges::rotate(copies_, copies_.begin() + 1);
  } while (!exhausted() && lacking_.contains(copies_.front().node));
  give_up_at_.reset();
  ask_at_ = now;
}

}  // namespace tw::shard
