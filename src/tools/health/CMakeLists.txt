tagwarden_library(health USES tw_model tw_operate)
