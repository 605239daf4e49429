tagwarden_library(config USES tw_model tomlplusplus::tomlplusplus nlohmann_json::nlohmann_json)
