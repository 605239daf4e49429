#pragma once

#include <array>

#include "base/prefetch.hpp"
#include "order/calendar.hpp"
#include "order/frontiers.hpp"

namespace tw::order {

/// A tick touches megabytes, each line once, so a step would spend most of its time waiting for memory. This
/// goes a little ahead of a sweep, and fetches each link of a chain of pointers a few visits before the next.
/// It changes nothing.
class Scout {
 public:
  Scout(const State& state, const Agenda& agenda, const Calendar& wakes, const Calendar& deadlines)
      : state_(state), agenda_(agenda), wakes_(wakes), deadlines_(deadlines) {}

  void begin_sweep(std::size_t first) {
    at_ = first;
    met_.fill(nullptr);
    for (std::size_t step = 0; step < lead && at_ != Agenda::npos; ++step) step_on();
  }

  /// Call once for each visit.
  void step_on(bool queues_are_deep = false) {
    if (at_ != Agenda::npos) at_ = agenda_.find_next(at_);
    if (at_ == Agenda::npos) return;
    const Member* newest = met_[++count_ % met_.size()] = &state_.members[at_];
    prefetch<Member::hot_lines>(newest);
    wakes_.prefetch(at_);
    deadlines_.prefetch(at_);
    if (const Member* member = met(1)) {
      prefetch<2>(member->instance.get());
      if (member->gives_results || member->type->has_actions) prefetch<2>(&member->beat);
      if (!member->actions.empty()) prefetch<2>(&*member->actions.begin());
      prefetch(member->timers.data());
      prefetch(member->outputs.data());
      for (const Input& input : first_few(member->inputs)) prefetch<2>(&input);
    }
    if (const Member* member = met(2)) {
      for (const Input& input : first_few(member->inputs)) input.queue.prefetch();
      if (member->type->has_actions) prefetch(member->action_tags.data());
      if (const ChannelState* channel = first_channel(member)) prefetch<2>(channel);
    }
    if (const Member* member = met(3); member != nullptr && queues_are_deep) {
      for (const Input& input : first_few(member->inputs)) input.queue.prefetch_copy();
    }
    if (const ChannelState* channel = first_channel(met(3))) prefetch<2>(channel->readers.data());
    if (const ChannelState* channel = first_channel(met(4))) {
      for (const Reader& reader : first_few(channel->readers)) prefetch<2>(reader.input);
    }
  }

 private:
  static constexpr std::size_t visits_a_link = 2;
  static constexpr std::size_t lead = 5 * visits_a_link;

  template <class T>
  static std::span<T> first_few(std::span<T> all) {
    return all.first(std::min<std::size_t>(all.size(), 4));
  }
  [[nodiscard]] const Member* met(std::size_t links_ago) const {
    return met_[(count_ - links_ago * visits_a_link) % met_.size()];
  }
  [[nodiscard]] const ChannelState* first_channel(const Member* member) const {
    if (member == nullptr || member->outputs.empty() || member->outputs[0].width == 0) return nullptr;
    return &state_.channels[member->outputs[0].first_channel];
  }

  const State& state_;
  const Agenda& agenda_;
  const Calendar& wakes_;
  const Calendar& deadlines_;
  std::size_t at_ = Agenda::npos;
  std::size_t count_ = 0;
  std::array<const Member*, 16> met_{};
};

}  // namespace tw::order
