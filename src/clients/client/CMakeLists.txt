tagwarden_library(client USES tw_os tw_module tw_courier tw_protocol nlohmann_json::nlohmann_json
                  SQLite::SQLite3 ${XXHASH_LIBRARY})
add_library(Tagwarden::client ALIAS tw_client)
