#pragma once

#include <string>
#include <vector>

#include "model/plan.hpp"
#include "storage/log.hpp"

namespace tw::audit {

struct OutputDigest {
  std::string name;  // Such as "guard[7].brake".
  std::uint64_t messages = 0;
  std::uint64_t digest = 0;
};

/// Sums up every (tag, payload) that each output emitted through a given time. The result does not depend on
/// placement, so runs on different clusters can be compared.
class Digester {
 public:
  Digester(const Plan& plan, Time through);

  /// Different shards may be fed from different threads. Throws Error if the history has been trimmed.
  void feed(ShardId shard, const storage::Entry& entry);

  /// In the order of the federation file.
  [[nodiscard]] std::vector<OutputDigest> outputs() const;

 private:
  struct Shard {
    Index last = 0;
    std::vector<OutputDigest> channels;
  };

  const Plan& plan_;
  Time through_;
  std::vector<Shard> shards_;
};

/// One digest for all of them.
OutputDigest combine(const std::vector<OutputDigest>& outputs);

}  // namespace tw::audit
