tagwarden_library(mqtt USES tw_client tw_config tw_module tw_storage OpenSSL::SSL ${MOSQUITTO_LIBRARY} ${XXHASH_LIBRARY})
