tagwarden_library(audit USES tw_skew tw_folder tw_history tw_module tw_old_formats nlohmann_json::nlohmann_json ${XXHASH_LIBRARY} TESTS_USE tw_storage_sim)
