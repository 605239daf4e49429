tagwarden_library(order USES tw_history tw_skew TESTS_USE tw_storage_sim)
