tagwarden_library(apply USES tw_change tw_health)
