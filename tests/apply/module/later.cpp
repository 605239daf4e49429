#include "apply/module/later.hpp"

TAGWARDEN_MODULE(tw::terminal::Meter, tw::terminal::LaterAccount<VERSION>, tw::terminal::Ledger,
                 tw::terminal::LaterGuard<VERSION>, tw::terminal::Siren)
