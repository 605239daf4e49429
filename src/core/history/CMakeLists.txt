tagwarden_library(history USES tw_model)
