tagwarden_library(operate USES tw_client tw_skew nlohmann_json::nlohmann_json)
