tagwarden_library(storage USES tw_base ${XXHASH_LIBRARY})
