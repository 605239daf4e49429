tagwarden_library(client USES tw_protocol ${XXHASH_LIBRARY})
add_library(Tagwarden::client ALIAS tw_client)
