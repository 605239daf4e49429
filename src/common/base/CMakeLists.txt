tagwarden_library(base USES Tagwarden::sdk fmt::fmt nlohmann_json::nlohmann_json Threads::Threads)
target_compile_definitions(tw_base PRIVATE TAGWARDEN_VERSION="${PROJECT_VERSION}")
