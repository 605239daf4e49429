tagwarden_library(c_header USES tw_base tw_c)
