#pragma once

// No code runs until its names are in the plan or committed in the table (see model/name_table.hpp). The
// claims are a list in the log of the shard that decides stops. That shard has no plan to judge them by. So a
// node judges its own against the list, and the shard appends them only if the list has not grown since.

#include <atomic>
#include <memory>
#include <mutex>

#include "history/notes.hpp"
#include "model/name_table.hpp"

namespace tw::shard {

using Claims = std::vector<TypeFacts>;

/// The answer is the committed Claims, whether or not it was granted.
struct ClaimRequest {
  std::uint64_t judged_against = 0;  // The length of the list.
  history::Claim claim;
};

/// What one process knows of the table, and has yet to get into it. Any thread may call it.
class Claimant {
 public:
  /// `committed` is what the node knew when it last ran.
  explicit Claimant(Claims committed = {}) : committed_(std::make_shared<Claims>(std::move(committed))) {}

  /// Call before the workers start. `code` is that of the types that the node may lead. The names of
  /// `earlier` code are claimed too, where they fit. Returns the objections that are known already.
  std::vector<std::string> claim(NameTable planned, Claims code, Claims earlier = {});

  /// It has nothing more to ask.
  [[nodiscard]] bool is_settled() const { return settled_; }
  [[nodiscard]] bool may_run(const ShardSpec& shard) const;
  [[nodiscard]] bool may_run_all() const;
  /// If there are any, the code is refused for good.
  [[nodiscard]] std::vector<std::string> objections() const;
  /// A new pointer whenever the list has grown.
  [[nodiscard]] std::shared_ptr<const Claims> committed() const;

  /// Gives one to whichever worker asks first, and then none for a while.
  std::optional<ClaimRequest> next_request(Duration now);
  void learn(const Claims& committed);
  /// For a copy that is about to lead the shard whose log has `logged`. None if the code is refused.
  std::optional<history::Claim> judge(const Claims& logged);

 private:
  [[nodiscard]] NameTable table_with(const Claims& claims) const;
  std::optional<history::Claim> claim_beside(const Claims& claims);

  mutable std::mutex mutex_;
  std::shared_ptr<const Claims> committed_;
  std::unique_ptr<const NameTable> planned_;
  Claims code_;
  Claims earlier_;
  Claims uncommitted_;    // Of the code's names.
  ClaimRequest request_;  // At first it only asks for the list.
  Duration ask_at_ = Duration::min();
  std::vector<std::string> objections_;
  std::atomic<bool> settled_ = true;
};

}  // namespace tw::shard
