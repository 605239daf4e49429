tagwarden_library(doctor USES tw_os tw_plan TESTS_USE tw_config)
