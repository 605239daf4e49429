tagwarden_library(client USES tw_protocol tw_trust nlohmann_json::nlohmann_json ${XXHASH_LIBRARY})
add_library(Tagwarden::client ALIAS tw_client)
