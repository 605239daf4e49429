tagwarden_library(mqtt USES tw_client tw_config tw_module ${MOSQUITTO_LIBRARY} ${XXHASH_LIBRARY})
