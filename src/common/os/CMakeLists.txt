tagwarden_library(os USES tw_base ${XXHASH_LIBRARY})
