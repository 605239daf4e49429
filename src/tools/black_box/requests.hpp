#pragma once

// What a tool asks of one black box, on a running node or in a folder. Each request names its reply.

#include <variant>

#include "black_box/files.hpp"

namespace tw::black_box {

struct Contents {
  std::vector<folder::Identity> generations;
  std::vector<Mark> marks;
};

struct GetContents {
  using Reply = Contents;
};

/// The reply is the generation's file `plan`.
struct GetPlan {
  using Reply = Bytes;
  folder::Identity generation;
};

/// The reply is a packed folder::CodeBundle.
struct GetCode {
  using Reply = std::optional<Bytes>;
  folder::Identity generation;
  CodeId code = unknown_code;
};

/// A block that can be fetched.
struct Offer {
  Index first = 0;
  Index last = 0;
  WallSpan sealed;
  std::uint32_t choice = 0;  // In Offers::choices.
  Members held;              // By the vehicle.
  std::string file;          // Empty: it is still in the node's log.
  std::uint64_t offset = 0;
  Members stepped;
  std::vector<history::Straggler> stragglers;
};

struct Offers {
  /// Those of the span, those before it that a replay needs, and the next after it.
  std::vector<Offer> blocks;
  std::vector<Members> choices;  // Which of the wanted federates a block has.
  bool has_recorded = false;     // Anything of this shard.
  bool reaches_present = false;
  std::vector<std::string> damaged;  // Files.
};

struct FindBlocks {
  using Reply = Offers;
  folder::Identity generation;
  ShardId shard = 0;
  WallSpan span;
  Members federates;
  std::string vehicle;
};

/// The reply is empty if the log has let go of the block since it was offered.
struct GetBlock {
  using Reply = std::vector<Bytes>;
  folder::Identity generation;
  ShardId shard = 0;
  Offer block;
  Members federates;
};

/// The reply is the span that will be kept, or none from a standby that knows of no black box.
struct AddMark {
  using Reply = std::optional<WallSpan>;
  Mark mark;
};

using Request = std::variant<GetContents, GetPlan, GetCode, FindBlocks, GetBlock, AddMark>;

/// One black box, wherever it is.
struct Source {
  std::string name;
  std::function<Bytes(const Request&)> answer;

  /// Throws std::runtime_error.
  template <class Asked>
  [[nodiscard]] typename Asked::Reply ask(const Asked& request) const {
    return from_bytes<typename Asked::Reply>(answer(request));
  }
};

}  // namespace tw::black_box
