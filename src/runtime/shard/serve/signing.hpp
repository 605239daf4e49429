#pragma once

// What a leader says about ports that sign off and on.

#include "order/state.hpp"
#include "protocol/client_frames.hpp"

namespace tw::shard {

/// For an item that has a sign, or is for a port that is signed off: why it is refused, if it is.
std::optional<std::string> fault_in_signing(const order::State& state, const protocol::ItemView& item);

void list_signed_off(const order::State& state, protocol::ShardStatus& status);

}  // namespace tw::shard
