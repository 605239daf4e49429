tagwarden_library(storage_sim USES tw_storage)
