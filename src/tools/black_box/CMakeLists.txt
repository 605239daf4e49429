tagwarden_library(black_box USES tw_config tw_folder tw_history)
