tagwarden_library(framing USES tw_trust)
