#include "shard/recall.hpp"

#include <algorithm>

#include "tagwarden/codec.hpp"

namespace tw::shard {
namespace {

using namespace std::chrono_literals;

constexpr Duration after_a_disk_read = 2ms;
constexpr Duration resend_after = 100ms;
/// For a copy that is silent, or that is up but gets nowhere.
constexpr Duration patience = 2s;

}  // namespace

Recalled answer(Recall question, const ShardSpec& spec, storage::Log& log, Index committed) {
  if (!are_outputs(question.channels, spec))
    throw DecodeError("a recall names an output that the shard does not have");
  Recalled result{.gone = log.first() > question.through, .after = question.from};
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

std::optional<WorkerAddress> Lenders::poll(Duration now) {
  if (give_up_at_ && now >= *give_up_at_) turn_to_next(now);
  if (exhausted() || now < ask_at_) return std::nullopt;
  ask_at_ = now + resend_after;
  if (!give_up_at_) give_up_at_ = now + patience;
  return copies_.front();
}

void Lenders::on_answer(WorkerAddress from, const Recalled& answer, Duration now) {
  if (answer.after != answer.question.from) {
    failures_ = 0;
    give_up_at_.reset();
    ask_at_ = now;
  } else if (exhausted() || from != copies_.front()) {
    return;
  } else if (answer.gone) {
    turn_to_next(now);
  } else {
    ask_at_ = now + after_a_disk_read;
  }
}

void Lenders::turn_to_next(Duration now) {
  std::ranges::rotate(copies_, copies_.begin() + 1);
  ++failures_;
  give_up_at_.reset();
  ask_at_ = now;
}

}  // namespace tw::shard
