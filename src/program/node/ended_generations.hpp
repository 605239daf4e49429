#pragma once

#include <memory>

#include "folder/data_folder.hpp"
#include "node/permits.hpp"

namespace tw::node {

/// Tells clients what they missed of the generations that the node's folder still keeps. Use it from one
/// thread.
class EndedGenerations {
 public:
  /// `folder` outlives this.
  explicit EndedGenerations(const folder::FolderView& folder) : folder_(folder) {}

  /// None for any other question. `peer` is null without certificates. Throws if this node cannot tell.
  std::optional<protocol::Answer> answer(const protocol::Question& question, const trust::Peer* peer);

 private:
  struct Names {
    explicit Names(Plan ended) : plan(std::move(ended)) {}

    Plan plan;
    directory::Directory directory{plan};
    Permits permits{directory, [](const std::string& /*warning*/) {}};
  };

  struct Generation {
    folder::FolderView folder;
    protocol::GenerationEnd end;
    std::unique_ptr<Names> names{};  // Few clients need the plan.
  };

  Generation& open(std::uint32_t number);
  static Names& names_of(Generation& generation);
  static protocol::Messages read(Generation& generation, const protocol::GetMissed& asked,
                                 const trust::Peer* peer);

  const folder::FolderView& folder_;
  std::optional<Generation> last_asked_;
};

}  // namespace tw::node
