tagwarden_library(directory USES tw_model tw_protocol)
