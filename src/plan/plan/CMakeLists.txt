tagwarden_library(plan USES tw_model nlohmann_json::nlohmann_json ${METIS_LIBRARY})
