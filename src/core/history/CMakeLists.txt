tagwarden_library(history USES tw_model ${XXHASH_LIBRARY} ${ZSTD_LIBRARY})
