tagwarden_library(protocol USES tw_history)
