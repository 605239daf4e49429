tagwarden_library(protocol USES tw_skew tw_history ${XXHASH_LIBRARY})
