tagwarden_library(containment USES tw_order tw_os tw_storage)
