tagwarden_library(launch USES tw_node)
