#include "depot.hpp"

TAGWARDEN_MODULE(Watcher, Till, Display, Barrier, Kiln)
