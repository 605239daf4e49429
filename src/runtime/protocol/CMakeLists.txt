tagwarden_library(protocol USES tw_skew tw_history ${XXHASH_LIBRARY})
target_compile_definitions(tw_protocol PRIVATE
                           TAGWARDEN_RELEASE=${PROJECT_VERSION_MAJOR},${PROJECT_VERSION_MINOR},${PROJECT_VERSION_PATCH})
