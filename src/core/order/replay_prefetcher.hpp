#pragma once

#include <array>

#include "base/prefetch.hpp"
#include "history/batch.hpp"
#include "order/state.hpp"

namespace tw::order {

/// A replay would wait for memory as a sweep would, but the batch tells it all that is coming. This reads a
/// little ahead, and fetches each link of a chain of pointers a few records before the next. It changes
/// nothing.
class ReplayPrefetcher {
 public:
  ReplayPrefetcher(const State& state, ByteView records) : state_(state), ahead_(records) {
    for (std::size_t left = 3 * records_a_link; left > 0; --left) step_on();
  }

  /// Call once for each record.
  void step_on() {
    met_[++count_ % met_.size()] = {};
    if (!ahead_.done()) ahead_.next(*this);
    if (const Member* member = met(1).member) {
      prefetch<2>(member->instance.get());
      prefetch(member->timers.data());
      prefetch(member->outputs.data());
      for (const Input& input : first_few(member->inputs)) prefetch(&input);
      member->actions.prefetch();
    }
    if (const ChannelState* channel = met(1).channel) prefetch<2>(channel->readers.data());
    if (const Member* member = met(2).member) {
      for (const Input& input : first_few(member->inputs)) input.queue.prefetch();
    }
    if (const ChannelState* channel = met(2).channel) {
      for (const Reader& reader : first_few(channel->readers)) prefetch(reader.input);
    }
  }

  void operator()(const history::Step& step) {
    if (step.federate < state_.members.size()) prefetch<4>(met(0).member = &state_.members[step.federate]);
  }
  void operator()(const history::Emit& emit) { meet(emit.channel); }
  void operator()(const history::Arrive& arrive) { meet(arrive.channel); }

 private:
  static constexpr std::size_t records_a_link = 5;

  struct Met {
    const Member* member = nullptr;
    const ChannelState* channel = nullptr;
  };

  Met& met(std::size_t links_ago) { return met_[(count_ - links_ago * records_a_link) % met_.size()]; }
  void meet(Channel channel) {
    if (channel < state_.channels.size()) prefetch(met(0).channel = &state_.channels[channel]);
  }

  const State& state_;
  history::Reader ahead_;
  std::size_t count_ = 0;
  std::array<Met, 16> met_{};
};

}  // namespace tw::order
