#include "trust/thread_state.hpp"

#include <openssl/crypto.h>

namespace tw::trust {

void release_thread() { OPENSSL_thread_stop(); }

}  // namespace tw::trust
