tagwarden_library(model USES tw_base)
