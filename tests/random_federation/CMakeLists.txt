tagwarden_library(random_federation USES tw_model ${XXHASH_LIBRARY} TESTS_USE tw_plan)
