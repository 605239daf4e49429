tagwarden_library(client USES tw_os tw_module tw_courier tw_protocol nlohmann_json::nlohmann_json
                  SQLite::SQLite3 ${XXHASH_LIBRARY})
add_library(Tagwarden::client ALIAS tw_client)
if(TARGET client_test)
  target_compile_definitions(client_test PRIVATE SPOOLS_OF_FORMAT_1="${PROJECT_SOURCE_DIR}/tests/stored_format/spool-1")
endif()
