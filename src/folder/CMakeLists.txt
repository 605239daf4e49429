tagwarden_library(folder USES tw_model tw_replication tw_storage)
