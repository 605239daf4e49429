tagwarden_library(link USES tw_order tw_storage)
