#pragma once

#include "order/calm_pace.hpp"
#include "protocol/client_frames.hpp"

namespace tw::shard {

/// Tells the clients that swamp a shard from those that only share it with them. It goes by when messages
/// arrive, so a backlog that is sent at once is a surge too.
class PortPaces {
 public:
  explicit PortPaces(std::size_t federates) : paid_until_(federates, Time::min()) {}

  /// Counts the request. Returns true if none of its ports surges, while some other lately has.
  bool is_bystander(const protocol::Publish& request, Time now) {
    bool surges = false;
    ByteView items = request.items;
    for (std::size_t left = request.count; left > 0; --left) {
      const protocol::ItemView item = protocol::take_item(items);
      if (!item.payload || item.federate >= paid_until_.size()) continue;
      Time& paid_until = paid_until_[item.federate];
      paid_until = std::clamp(paid_until, now, now + 2 * leeway) + order::calm_spacing_of(item.payload->size());
      surges = surges || paid_until > now + leeway;
    }
    if (surges) surged_at_ = now;
    return !surges && surged_at_ > now - surge_lasts;
  }

 private:
  /// Frames come in bunches when the shard's turns are long.
  static constexpr Duration leeway = std::chrono::milliseconds{50};
  /// A client that is kept waiting falls silent until it is answered.
  static constexpr Duration surge_lasts = std::chrono::milliseconds{250};

  std::vector<Time> paid_until_;  // By federate.
  Time surged_at_ = Time::min();
};

}  // namespace tw::shard
