tagwarden_library(order USES tw_history tw_skew ${XXHASH_LIBRARY} ${ZSTD_LIBRARY})
