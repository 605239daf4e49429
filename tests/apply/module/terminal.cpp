#include "apply/module/terminal.hpp"

TAGWARDEN_MODULE(tw::terminal::Meter, tw::terminal::Account, tw::terminal::Ledger, tw::terminal::Guard,
                 tw::terminal::Siren)
