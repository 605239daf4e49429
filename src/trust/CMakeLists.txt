tagwarden_library(trust USES tw_storage OpenSSL::SSL TESTS_USE tw_storage_sim)
