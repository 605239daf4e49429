tagwarden_library(gather USES tw_report)
