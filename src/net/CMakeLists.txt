tagwarden_library(net USES tw_protocol tw_trust)
