#pragma once

#include <nlohmann/json.hpp>

#include "client/survey.hpp"

namespace tw::health {

struct Takeover {
  ShardId shard = 0;
  NodeId by = 0;
  protocol::TookOver what;
};

/// Those that the copies within reach remember, the latest first.
std::vector<Takeover> recent_takeovers(const client::Survey& survey);
/// The latest of them, as many as `most`.
nlohmann::ordered_json takeovers_json(const client::Survey& survey, std::size_t most = SIZE_MAX);

}  // namespace tw::health
