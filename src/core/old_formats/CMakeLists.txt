tagwarden_library(old_formats USES tw_order)
