#include "audit/delivery_check.hpp"

#include <algorithm>
#include <utility>

#include "audit/fingerprint.hpp"

namespace tw::audit {
namespace {

constexpr auto later = [](const Delivery& a, const Delivery& b) {
  return a.tag == b.tag ? a.input > b.input : a.tag > b.tag;
};

Delivery pop(std::vector<Delivery>& heap) {
  std::ranges::pop_heap(heap, later);
  const Delivery top = heap.back();
  heap.pop_back();
  return top;
}

}  // namespace

void DeliveryCheck::restore(const history::Snapshot& snapshot) {
  inboxes_[snapshot.federate] = {};
  postponed_[snapshot.federate].clear();
  for (const history::InputSnapshot& input : snapshot.inputs) {
    const Receiver& to = scene_.wiring.receiver(snapshot.federate, input.input);
    const auto ranges =
        std::ranges::equal_range(snapshot.inputs, input.input, {}, &history::InputSnapshot::input);
    for (const auto& [tag, payload] : input.queue) {
      const bool tardy = tag < (to.reply ? oldest_tag(snapshot) : snapshot.floor) ||
                         std::ranges::any_of(ranges, [tag](const history::InputSnapshot& range) {
                           return range.timed_out_from <= tag && tag < range.timed_out_until;
                         });
      const Delivery message{tag, fingerprint(payload), scene_.clock, input.input};
      tardy ? postpone(to, message) : enqueue(to, message);
    }
  }
}

void DeliveryCheck::compare(const history::Snapshot& snapshot) {
  std::uint64_t difference = 0;
  std::size_t held = 0;
  for (const history::InputSnapshot& input : snapshot.inputs) {
    held += input.queue.size();
    for (const history::QueuedMessage& message : input.queue)
      difference += fingerprint(fingerprint(message.payload), message.tag, input.input);
  }
  for (const Heap& heap : inboxes_[snapshot.federate]) {
    for (const Delivery& message : heap)
      difference -= fingerprint(message.fingerprint, message.tag, message.input);
  }
  for (const auto& [place, payload] : postponed_[snapshot.federate])
    difference -= fingerprint(payload, place.second, place.first);
  if (difference == 0) return;
  scene_.flag(Promise::delivery, "a snapshot of {} holds {} messages that are not the {} waiting for it",
              scene_.name(snapshot.federate), held, waiting(snapshot.federate));
}

void DeliveryCheck::enqueue(const Receiver& to, const Delivery& message) {
  Heap& heap = inboxes_[to.federate][to.reply ? 1 : 0];
  heap.push_back(message);
  std::ranges::push_heap(heap, later);
}

void DeliveryCheck::postpone(const Receiver& to, const Delivery& message) {
  if (postponed_[to.federate].try_emplace({to.input, message.tag}, message.fingerprint).second) return;
  scene_.flag(Promise::delivery, "the tardy message for {} at {} came twice", scene_.name(to),
              to_text(message.tag));
}

bool DeliveryCheck::tardy(const history::Tardy& verdict) {
  const Receiver& to = scene_.wiring.receiver(verdict.federate, verdict.input);
  const auto found = postponed_[to.federate].extract({to.input, verdict.intended});
  if (!found) return false;
  if (verdict.delivered < verdict.intended) {
    scene_.flag(Promise::delivery, "the tardy message for {} at {} is recorded as given earlier, at {}",
                scene_.name(to), to_text(verdict.intended), to_text(verdict.delivered));
  }
  if (to.sink) owed_.push_back({to.federate, to.input, true, verdict.intended, found.mapped()});
  return true;
}

Time DeliveryCheck::first_arrival(const history::Step& step, std::span<const Delivery> taken) const {
  Time first = forever;
  for (const Delivery& message : taken) first = std::min(first, message.arrived);
  const Heap& replies = inboxes_[step.federate][1];
  if (!replies.empty() && replies.front().tag == step.tag) first = std::min(first, replies.front().arrived);
  return first;
}

const Delivery* DeliveryCheck::next(std::uint32_t federate) const {
  const Delivery* earliest = nullptr;
  for (const Heap& heap : inboxes_[federate]) {
    if (!heap.empty() && (earliest == nullptr || heap.front().tag < earliest->tag)) earliest = &heap.front();
  }
  return earliest;
}

void DeliveryCheck::pop_before(std::uint32_t federate, Heap& heap, Tag tag) {
  while (!heap.empty() && heap.front().tag < tag) {
    const Delivery lost = pop(heap);
    scene_.flag(Promise::delivery, "the message for {} at {} was neither processed nor tardy",
                scene_.wiring.input_name(federate, lost.input), to_text(lost.tag));
  }
}

std::span<const Delivery> DeliveryCheck::take(const history::Step& step) {
  Heap& heap = inboxes_[step.federate][step.second_phase ? 1 : 0];
  for (Heap& either : inboxes_[step.federate]) pop_before(step.federate, either, step.tag);
  taken_.clear();
  while (!heap.empty() && heap.front().tag == step.tag) taken_.push_back(pop(heap));
  if (scene_.wiring.kind(step.federate) == abi::Kind::sink) {
    for (const Delivery& message : taken_)
      owed_.push_back({step.federate, message.input, false, message.tag, message.fingerprint});
  }
  return taken_;
}

void DeliveryCheck::on(const history::Effect& effect) {
  given_.push_back({effect.federate, effect.input, effect.tardy, effect.tag, fingerprint(effect.payload)});
}

void DeliveryCheck::compare_effects() {
  const auto [owed, given] = std::ranges::mismatch(owed_, given_);
  if (owed != owed_.end()) {
    scene_.flag(Promise::delivery, "the sink {} was not given its message for {}, unchanged and in its turn",
                scene_.wiring.input_name(owed->federate, owed->input), to_text(owed->tag));
  } else if (given != given_.end()) {
    scene_.flag(Promise::delivery, "{} was given a message for {} that it was not owed",
                scene_.name(given->federate), to_text(given->tag));
  }
  owed_.clear();
  given_.clear();
}

void DeliveryCheck::expect_done(std::uint32_t federate, Tag tag) {
  for (Heap& heap : inboxes_[federate]) pop_before(federate, heap, tag.next());
}

void DeliveryCheck::expect_verdicts(std::uint32_t federate) {
  for (const auto& [place, payload] : std::exchange(postponed_[federate], {})) {
    scene_.flag(Promise::tardiness, "{} had timed out {}, but its message was not recorded as tardy",
                scene_.wiring.input_name(federate, place.first), to_text(place.second));
  }
}

}  // namespace tw::audit
