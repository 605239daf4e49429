tagwarden_library(report USES tw_history nlohmann_json::nlohmann_json)
