#pragma once

// What a shard that is out of room waits for, in words, with what to do about it.

#include <string>

#include "protocol/client_messages.hpp"

namespace tw::operate {

struct LackOfRoom {
  std::string because;  // A clause.
  std::string advice;
};

/// Both go by the status of the shard's leader.
LackOfRoom why_out_of_room(const protocol::ShardStatus& status);
bool has_reader_far_behind(const protocol::ShardStatus& status);

}  // namespace tw::operate
