tagwarden_library(replication USES tw_storage)
