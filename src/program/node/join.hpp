#pragma once

// A folder that is made from what the running nodes have.

#include "folder/data_folder.hpp"
#include "node/node.hpp"

namespace tw::node {

/// Makes the folder of a node that `apply` has added, if it has none and has yet to get a copy. It first
/// waits for `apply`, if the running federation lacks the node, and for the leaders of its shards. In any
/// other case it does nothing. Throws Error.
void join_if_new(const Options& options);

/// Makes an empty folder to stand in for that of any node. Only the names and paths in `options` count.
/// Throws Error, also if the running federation is not the `expected` one.
void replace_from_running_nodes(const Options& options, const folder::Identity& expected);

}  // namespace tw::node
