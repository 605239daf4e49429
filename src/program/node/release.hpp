#pragma once

#include "change/release.hpp"
#include "node/fit.hpp"
#include "node/last_start.hpp"
#include "node/node.hpp"

namespace tw::node {

/// Lets `restart` name the host's modules that the release runs in place of.
void offer_unused_modules(const std::filesystem::path& folder, const std::vector<CodeId>& modules);

/// Chooses between the host's files, which `load_files` gives, and the release. Returns nothing for the
/// release. Throws Error if the host has newer code that cannot run.
std::optional<Code> load_unless_replaced(change::Release& release, const std::filesystem::path& folder,
                                         std::span<const ShardSpec> shards,
                                         const std::function<Code()>& load_files);

/// Gives a node's new folder the release of another, if that has one, since the host's files may be from
/// before it. `offered` gives that other node's files. It only warns if the modules cannot be had.
void take_over_release(const Options& options,
                       const std::function<std::optional<Bytes>(const std::string&)>& offered);

/// From the copies in `folder`, as if they lay in `home`. Throws Error.
abi::Catalog load_release(std::span<const change::Release::Module> modules,
                          const std::filesystem::path& folder, const std::filesystem::path& home,
                          bool with_python);

}  // namespace tw::node
