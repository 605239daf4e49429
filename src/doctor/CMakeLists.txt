tagwarden_library(doctor USES tw_node)
