tagwarden_library(mcap USES tw_base tw_storage nlohmann_json::nlohmann_json ${ZSTD_LIBRARY})
