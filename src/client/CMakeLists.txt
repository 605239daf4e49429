tagwarden_library(client USES tw_protocol tw_trust ${XXHASH_LIBRARY})
add_library(Tagwarden::client ALIAS tw_client)
