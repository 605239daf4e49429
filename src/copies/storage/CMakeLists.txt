tagwarden_library(storage USES tw_base ${XXHASH_LIBRARY} TESTS_USE tw_storage_sim)
add_subdirectory(sim)
