tagwarden_library(skew USES tw_base tw_history)
