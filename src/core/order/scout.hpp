#pragma once

// A tick touches megabytes, each line once, so a step would spend most of its time waiting for memory. These
// go a little ahead of the steps, and fetch each link of a chain of pointers a few steps before the next.
// They change nothing.

#include <array>

#include "base/overloaded.hpp"
#include "base/prefetch.hpp"
#include "order/calendar.hpp"
#include "order/frontiers.hpp"

namespace tw::order {

template <class T>
std::span<T> first_few(std::span<T> all) {
  return all.first(std::min<std::size_t>(all.size(), 4));
}

/// Three links, to all that a step reads. `with_links(n)` gives the member of which `n` have been fetched so
/// far, or null.
void fetch_for_steps(const auto& with_links) {
  if (const Member* member = with_links(0)) prefetch<Member::hot_lines>(member);
  if (const Member* member = with_links(1)) {
    if (member->instance) prefetch<2>(member->instance.get());
    if (member->gives_results || member->type->has_actions) prefetch<2>(&member->beat);
    if (member->type->has_actions) prefetch(&member->own_actions);
    if (!member->actions.empty()) prefetch<2>(&*member->actions.begin());
    if (member->seated) prefetch(&member->last_tag);
    prefetch(member->timers.data());
    prefetch(member->outputs.data());
    for (const Input& input : first_few(member->inputs)) prefetch<2>(&input);
  }
  if (const Member* member = with_links(2)) {
    for (const Input& input : first_few(member->inputs)) input.queue.prefetch();
  }
}

/// The same for channels, to the queues that a message goes into. Returns the readers of the last.
std::span<const Reader> fetch_for_messages(const State& state, const auto& with_links) {
  if (const ChannelState* channel = with_links(0)) prefetch<2>(channel);
  if (const ChannelState* channel = with_links(1)) {
    if (!channel->readers.empty()) prefetch<2>(channel->readers.data());
    if (channel->feeds_sink) state.anchors.prefetch(static_cast<Channel>(channel - state.channels.data()));
  }
  const ChannelState* channel = with_links(2);
  if (channel == nullptr) return {};
  for (const Reader& reader : first_few(channel->readers)) prefetch<2>(reader.input);
  return first_few(channel->readers);
}

/// For a channel with many readers. A leader looks at a reader's member only if its seat is vacant.
inline void fetch_later_reader(const State& state, std::span<const Reader> readers, const Reader& reader,
                               bool every_member) {
  constexpr std::size_t lead = 6;
  const auto position = static_cast<std::size_t>(&reader - readers.data());
  if (position + 2 * lead < readers.size()) prefetch<2>(readers[position + 2 * lead].input);
  if (position + lead >= readers.size()) return;
  const Reader& nearer = readers[position + lead];
  if (!every_member && nearer.input->known != Tag::never()) return;
  const Member& member = state.members[nearer.federate];
  prefetch<2>(&member);
  if (state.pools.has_seats()) prefetch(&member.vacated_at);
}

/// Follows a batch's records, ahead of their replay.
class BatchScout {
 public:
  explicit BatchScout(const State& state) : state_(state) {}

  void begin_batch(ByteView records) {
    steps_.begin();
    messages_.begin();
    history::scan_records(
        records,
        Overloaded{
            [this](const history::Step& step) { steps_.add(state_.members, step.federate); },
            [this](const history::Emit& emit) { messages_.add(state_.channels, emit.channel); },
            [this](const history::Arrive& arrive) { messages_.add(state_.channels, arrive.channel); }});
    for (std::size_t record = 0; record < lead; ++record) {
      before_step();
      before_message();
    }
  }

  void before_step() {
    fetch_for_steps(steps_);
    ++steps_.next;
  }

  void before_message() {
    for (const Reader& reader : fetch_for_messages(state_, messages_)) {
      prefetch<3>(&state_.members[reader.federate]);
      if (state_.pools.has_seats()) prefetch<2>(&state_.members[reader.federate].vacated_at);
    }
    ++messages_.next;
  }

 private:
  static constexpr std::size_t records_a_link = 5;
  static constexpr std::size_t lead = 3 * records_a_link;

  template <class Item>
  struct Trail {
    void begin() {
      items.assign(lead, nullptr);
      next = lead;
    }
    void add(const std::vector<Item>& all, std::size_t id) {
      items.push_back(id < all.size() ? &all[id] : nullptr);
    }
    const Item* operator()(std::size_t links) const {
      const std::size_t position = next - links * records_a_link;
      return position < items.size() ? items[position] : nullptr;
    }

    std::vector<const Item*> items;
    std::size_t next = lead;
  };

  const State& state_;
  Trail<Member> steps_;
  Trail<ChannelState> messages_;
};

/// Follows the agenda, ahead of a sweep.
class Scout {
 public:
  Scout(const State& state, const Agenda& agenda, const Calendar& wakes, const Calendar& deadlines)
      : state_(state), agenda_(agenda), wakes_(wakes), deadlines_(deadlines) {}

  void begin_sweep(std::size_t first) {
    at_ = first;
    met_.fill(nullptr);
    ahead_ = 1;
  }

  /// Call once for each visit. Steps add to the agenda, so it may have to regain its lead.
  void step_on(std::size_t visited, bool queues_are_deep) {
    if (at_ <= visited) {
      at_ = visited;
      ahead_ = 1;
    }
    ahead_ -= ahead_ > 0 ? 1 : 0;
    while (meet_next(queues_are_deep) && ++ahead_ < lead) {
    }
  }

 private:
  static constexpr std::size_t visits_a_link = 3;
  static constexpr std::size_t lead = 5 * visits_a_link;

  /// At the agenda's end it returns false, but goes on with the links of those that it has met.
  bool meet_next(bool queues_are_deep) {
    const std::size_t next = agenda_.find_next(at_);
    const bool found = next != Agenda::npos;
    met_[++count_ % met_.size()] = found ? &state_.members[at_ = next] : nullptr;
    wakes_.prefetch(at_);
    deadlines_.prefetch(at_);
    const auto with_links = [this](std::size_t links) {
      return met_[(count_ - links * visits_a_link) % met_.size()];
    };
    fetch_for_steps(with_links);
    if (const Member* member = with_links(3); member != nullptr && queues_are_deep) {
      for (const Input& input : first_few(member->inputs)) input.queue.prefetch_copy();
    }
    fetch_for_messages(state_, [&](std::size_t links) -> const ChannelState* {
      const Member* member = with_links(links + 2);
      if (member == nullptr || member->outputs.empty() || member->outputs[0].width == 0) return nullptr;
      return &state_.channels[member->outputs[0].first_channel];
    });
    return found;
  }

  const State& state_;
  const Agenda& agenda_;
  const Calendar& wakes_;
  const Calendar& deadlines_;
  std::size_t at_ = 0;     // The last that it has met.
  std::size_t ahead_ = 0;  // About how many visits that is from the sweep.
  std::size_t count_ = 0;
  std::array<const Member*, 16> met_{};
};

}  // namespace tw::order
