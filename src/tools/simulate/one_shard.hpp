#pragma once

#include "model/plan.hpp"

namespace tw::simulate {

/// The same federation in a single shard, which needs no links. It keeps the maxwaits that were derived for
/// the cluster of `planned`.
Plan in_one_shard(const Federation& federation, const Plan& planned);

}  // namespace tw::simulate
