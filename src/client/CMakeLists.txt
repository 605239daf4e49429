tagwarden_library(client USES tw_protocol)
