tagwarden_library(trust USES tw_storage OpenSSL::SSL ${GCRYPT_LIBRARY})
