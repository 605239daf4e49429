tagwarden_library(os USES tw_base)
