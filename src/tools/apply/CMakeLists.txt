tagwarden_library(apply USES tw_change)
