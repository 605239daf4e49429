tagwarden_library(c USES tw_client nlohmann_json::nlohmann_json)
