#pragma once

#include "order/state.hpp"

namespace tw::order {

/// What the readers of vacant seats know. Any seat may have a holder from the shard's ceiling on.
///
/// A reader in the shard takes a vacant seat to be silent for ever, and itself promises nothing past the
/// ceiling. So it costs the same however many seats it reads. Only channels that go to another shard or seat
/// are told each new ceiling.
class Vacancies {
 public:
  explicit Vacancies(State& state);

  /// The member has sent its last message. `wake` is given each federate that no longer waits for it.
  void begin(std::uint32_t member, const auto& wake) {
    if (is_vacant_[member]) return;
    is_vacant_[member] = true;
    for (const Reader* reader : near_readers_[member]) {
      reader->input->known = Tag::never();
      wake(reader->federate);
    }
  }
  /// Its next holder may begin no earlier, since its readers have not waited for it.
  [[nodiscard]] Tag first_unread(std::uint32_t member) const;
  /// Call it before the member sends anything.
  void end(std::uint32_t member, Tag first);

  void each_far_channel(const auto& visit) const {
    for (const auto& [member, channel] : far_channels_) {
      if (is_vacant_[member]) visit(channel);
    }
  }

 private:
  State& state_;
  std::vector<bool> is_vacant_;
  std::vector<std::vector<const Reader*>> near_readers_;         // By member.
  std::vector<std::pair<std::uint32_t, Channel>> far_channels_;  // With their writers.
};

}  // namespace tw::order
