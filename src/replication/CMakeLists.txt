tagwarden_library(replication USES tw_storage TESTS_USE tw_replication_sim)
add_subdirectory(sim)
