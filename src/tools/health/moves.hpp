#pragma once

#include "client/survey.hpp"

namespace tw::health {

struct Move {
  std::string text;
  bool is_vacancy = false;
};

/// Each of the shard's copies that is not at its home, and any vacant place.
std::vector<Move> moves_of(const client::Survey& survey, ShardId id);

}  // namespace tw::health
