tagwarden_library(folder USES tw_model tw_module tw_os tw_replication tw_storage OpenSSL::Crypto ${ZSTD_LIBRARY} TESTS_USE tw_storage_sim)
