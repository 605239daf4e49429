tagwarden_library(courier USES tw_framing tw_history)
