#pragma once

#include <stop_token>

namespace tw::client {

/// Once this is stopped, every wait of this thread for a federation soon throws Unavailable.
inline thread_local std::stop_token thread_gives_up;
/// The same once the nodes turn the client away, for a thread that can go on with a restored federation.
inline thread_local bool thread_gives_up_if_turned_away = false;

}  // namespace tw::client
