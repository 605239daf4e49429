tagwarden_library(report USES tw_audit)
