#pragma once

#include "change/order.hpp"
#include "node/last_start.hpp"
#include "node/node.hpp"

namespace tw::node {

/// The modules that `apply --stop` has brought, for a node whose own files are still the earlier ones.
struct Release {
  std::uint32_t generation = 0;
  std::vector<change::Order::Module> modules;
  std::vector<CodeId> replaced;  // What the node had been started with, then or earlier.

  [[nodiscard]] bool replaces(const abi::Catalog& catalog) const;
};

/// None unless it is of the folder's generation. Throws Error.
std::optional<Release> release_in(const folder::FolderView& folder);

/// Also offers it to other nodes. Throws Error.
void store_release(const std::filesystem::path& folder, const Release& release);

/// Gives a node's new folder the release of another, if that has one, since the host's files may be from
/// before it. `offered` gives that other node's files. It only warns if that fails.
void take_over_release(const Options& options,
                       const std::function<std::optional<Bytes>(const std::string&)>& offered);

/// From the copies in `folder`, as if they lay in `home`. Throws Error.
abi::Catalog load_release(std::span<const change::Order::Module> modules, const std::filesystem::path& folder,
                          const std::filesystem::path& home, bool with_python);

}  // namespace tw::node
