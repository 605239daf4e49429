tagwarden_library(mcap USES tw_base nlohmann_json::nlohmann_json ${ZSTD_LIBRARY})
