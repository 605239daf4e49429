tagwarden_library(base USES Tagwarden::sdk fmt::fmt nlohmann_json::nlohmann_json Threads::Threads)
