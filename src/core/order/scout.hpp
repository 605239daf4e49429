#pragma once

// A tick touches megabytes, each line once, so a step would spend most of its time waiting for memory. These
// go a little ahead of the steps, and fetch each link of a chain of pointers a few steps before the next.
// They change nothing.

#include <array>

#include "base/prefetch.hpp"
#include "order/calendar.hpp"
#include "order/frontiers.hpp"

namespace tw::order {

inline constexpr std::size_t links_to_fetch = 5;

template <class T>
std::span<T> first_few(std::span<T> all) {
  return all.first(std::min<std::size_t>(all.size(), 4));
}

/// `with_links(n)` gives the member of which `n` links have been fetched so far, or null. Returns the readers
/// that the last link has reached.
std::span<const Reader> fetch_links(const State& state, const auto& with_links,
                                    bool queues_are_deep = false) {
  const auto first_channel = [&](const Member* member) -> const ChannelState* {
    if (member == nullptr || member->outputs.empty() || member->outputs[0].width == 0) return nullptr;
    return &state.channels[member->outputs[0].first_channel];
  };
  prefetch<Member::hot_lines>(with_links(0));
  if (const Member* member = with_links(1)) {
    prefetch<2>(member->instance.get());
    if (member->gives_results || member->type->has_actions) prefetch<2>(&member->beat);
    if (!member->actions.empty()) prefetch<2>(&*member->actions.begin());
    prefetch(member->timers.data());
    prefetch(member->outputs.data());
    for (const Input& input : first_few(member->inputs)) prefetch<2>(&input);
  }
  if (const Member* member = with_links(2)) {
    for (const Input& input : first_few(member->inputs)) input.queue.prefetch();
    if (member->type->has_actions) prefetch(member->action_tags.data());
    if (const ChannelState* channel = first_channel(member)) prefetch<2>(channel);
  }
  if (const Member* member = with_links(3); member != nullptr && queues_are_deep) {
    for (const Input& input : first_few(member->inputs)) input.queue.prefetch_copy();
  }
  if (const ChannelState* channel = first_channel(with_links(3))) prefetch<2>(channel->readers.data());
  const ChannelState* channel = first_channel(with_links(4));
  if (channel == nullptr) return {};
  for (const Reader& reader : first_few(channel->readers)) prefetch<2>(reader.input);
  return first_few(channel->readers);
}

/// For a replay. Its steps mostly come in the order of the federates.
inline void fetch_after(const State& state, std::size_t federate) {
  constexpr std::size_t members_a_link = 4;
  if (federate + links_to_fetch * members_a_link >= state.members.size()) return;
  const auto with_links = [&](std::size_t links) {
    return &state.members[federate + (links_to_fetch - links) * members_a_link];
  };
  for (const Reader& reader : fetch_links(state, with_links)) prefetch<2>(&state.members[reader.federate]);
}

/// Follows the agenda, ahead of a sweep.
class Scout {
 public:
  Scout(const State& state, const Agenda& agenda, const Calendar& wakes, const Calendar& deadlines)
      : state_(state), agenda_(agenda), wakes_(wakes), deadlines_(deadlines) {}

  void begin_sweep(std::size_t first) {
    at_ = first;
    met_.fill(nullptr);
    for (std::size_t step = 0; step < links_to_fetch * visits_a_link && at_ != Agenda::npos; ++step)
      step_on();
  }

  /// Call once for each visit.
  void step_on(bool queues_are_deep = false) {
    if (at_ != Agenda::npos) at_ = agenda_.find_next(at_);
    if (at_ == Agenda::npos) return;
    met_[++count_ % met_.size()] = &state_.members[at_];
    wakes_.prefetch(at_);
    deadlines_.prefetch(at_);
    const auto with_links = [this](std::size_t links) {
      return met_[(count_ - links * visits_a_link) % met_.size()];
    };
    fetch_links(state_, with_links, queues_are_deep);
  }

 private:
  static constexpr std::size_t visits_a_link = 2;

  const State& state_;
  const Agenda& agenda_;
  const Calendar& wakes_;
  const Calendar& deadlines_;
  std::size_t at_ = Agenda::npos;
  std::size_t count_ = 0;
  std::array<const Member*, 16> met_{};
};

}  // namespace tw::order
