tagwarden_library(directory USES tw_config tw_model tw_protocol)
