#pragma once

#include "containment/legacy.hpp"
#include "node/node.hpp"

namespace tw::node {

enum class ChangeResult : std::uint8_t { not_begun, refused, made };

/// Sees through a change that the node has stopped for, if there is one. The result says whether there was;
/// the process may then have loaded other code, and must not run the node. After an Error, or a crash, the
/// next start goes on with it. After a refusal, `legacy` has what the node ran before, since its files may
/// hold the very edit that was refused.
ChangeResult finish_pending_change(const Options& options, containment::Legacy& legacy);

}  // namespace tw::node
