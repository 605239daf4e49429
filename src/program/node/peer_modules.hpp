#pragma once

// Takes modules from other nodes. What a node stores is what its digest says, whichever peer it came from.

#include "client/node_call.hpp"
#include "folder/modules.hpp"
#include "node/node.hpp"

namespace tw::node {

/// Stores the peer's copy. Returns false if it has none. Throws Error if that has another digest.
bool fetch_module(client::NodeCall& peer, const std::filesystem::path& folder, const CodeDigest& wanted);

/// For a node that is about to start. If its folder lacks the list of modules, as a new disk does, or a
/// module that the list has it start with, this waits until other nodes have supplied them. Throws Error.
void await_own_modules(const Options& options);

}  // namespace tw::node
