#pragma once

#include <array>

#include "base/prefetch.hpp"
#include "order/state.hpp"

namespace tw::order {

/// Unaligned messages come in no order of their channels, so each would wait for memory three times on the
/// way to its readers. Told of the channels in a pass before that, this fetches many at once. It changes
/// nothing.
class ChannelPrefetcher {
 public:
  explicit ChannelPrefetcher(const State& state) : state_(state) {}
  ChannelPrefetcher(const ChannelPrefetcher&) = delete;
  ~ChannelPrefetcher() {
    for (std::size_t left = count_ == 0 ? 0 : 2 * channels_a_link; left > 0; --left) step_on(nullptr);
  }

  void meet(Channel channel) {
    // The processor finds neighbours by itself.
    if (std::exchange(last_, channel) + 1 != channel) step_on(&state_.channels[channel]);
  }

 private:
  static constexpr std::size_t channels_a_link = 6;

  void step_on(const ChannelState* newest) {
    prefetch(met_[++count_ % met_.size()] = newest);
    if (const ChannelState* channel = met(1)) prefetch<2>(channel->readers.data());
    if (const ChannelState* channel = met(2)) {
      for (const Reader& reader : first_few(channel->readers)) {
        prefetch(reader.input);
        prefetch(&state_.members[reader.federate]);
      }
    }
  }
  [[nodiscard]] const ChannelState* met(std::size_t links_ago) const {
    return met_[(count_ - links_ago * channels_a_link) % met_.size()];
  }

  const State& state_;
  Channel last_ = none;
  std::size_t count_ = 0;
  std::array<const ChannelState*, 16> met_{};
};

}  // namespace tw::order
