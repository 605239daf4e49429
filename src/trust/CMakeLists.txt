tagwarden_library(trust USES tw_base OpenSSL::SSL TESTS_USE tw_storage_sim)
