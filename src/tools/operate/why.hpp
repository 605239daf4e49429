#pragma once

// Follows who waits for whom, from one federate down to the cause.

#include <nlohmann/json.hpp>

#include "client/operator.hpp"
#include "operate/causes.hpp"

namespace tw::operate {

struct WhyOptions {
  Duration longer_than = std::chrono::milliseconds{250};  // A shorter wait is ordinary work.
  Duration recent = std::chrono::seconds{10};             // An older timeout or overrun is history.
};

/// One federate in a chain.
struct Link {
  std::string federate;
  ShardId shard = 0;
  std::string node;
  std::string waits_for;  // An output; empty at the end of the chain.
  std::string text;
};

struct Diagnosis {
  std::string federate;
  std::string state;  // running, ended, blocked, starved, timing_out or overrunning
  std::vector<Link> chain;
  std::optional<Cause> cause;  // None if nothing holds it up.
};

/// Where the facts come from.
class Informant {
 public:
  virtual ~Informant() = default;
  /// A survey in which that shard's copies have been asked.
  virtual const client::Survey& look_at(ShardId shard) = 0;
  /// Nothing if that node no longer leads, or does not answer.
  virtual std::optional<protocol::Explanation> explain(ShardId shard, NodeId leader,
                                                       const protocol::Explain& asked) = 0;
  /// Lets the federation go on between two looks.
  virtual void pause(Duration span) = 0;
};

Diagnosis why(Informant& informant, const protocol::FederateEntry& federate, const WhyOptions& options = {});
/// It asks only the nodes of the shards in the chain. Throws ClientError unless the name is one federate's.
Diagnosis why(client::Operator& federation, const std::string& name, const WhyOptions& options = {});

nlohmann::ordered_json to_json(const Diagnosis& diagnosis);
std::string to_text(const Diagnosis& diagnosis);

}  // namespace tw::operate
