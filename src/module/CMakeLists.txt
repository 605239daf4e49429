tagwarden_library(module USES tw_base nlohmann_json::nlohmann_json ${CMAKE_DL_LIBS})
