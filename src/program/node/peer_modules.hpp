#pragma once

// Takes modules from other nodes. What a node stores is what its digest says, whichever peer it came from.

#include "client/node_call.hpp"
#include "folder/modules.hpp"
#include "node/node.hpp"

namespace tw::node {

/// The peer's copy of one module, if it has one. Throws Error unless that has one of the digests.
std::optional<folder::StoredModule> fetch_module(client::NodeCall& peer, std::span<const CodeDigest> digests);

/// For a node that is about to start. If its folder lacks the list of modules, as a new disk does, or a
/// module of its devices, this waits until other nodes have supplied them. Throws Error.
void await_own_modules(const Options& options);

}  // namespace tw::node
