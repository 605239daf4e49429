#pragma once

#include <functional>

#include "shard/recover/rebuilder.hpp"

namespace tw::shard {

/// Rebuilds a shard from `log` and runs it up to `now`, only to see which of its federates crash. Nothing is
/// logged or sent. No input times out, so a leader would make the same steps. It gives up after about half a
/// second of work, and calls `after_work` after each little of it.
void look_ahead(Rebuilder& rebuilder, storage::Log& log, Clock& clock, Time now,
                const std::function<void()>& after_work);

}  // namespace tw::shard
