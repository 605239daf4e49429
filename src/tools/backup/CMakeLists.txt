tagwarden_library(backup USES tw_apply tw_change)
