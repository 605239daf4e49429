tagwarden_library(config USES tw_model tw_module tw_plan tomlplusplus::tomlplusplus ${CSV_LIBRARY} ${XXHASH_LIBRARY})

if(TAGWARDEN_TESTS)
  tagwarden_module(config_fixture fixtures/types.cpp)
  add_dependencies(config_test config_fixture)
  target_compile_definitions(config_test PRIVATE FIXTURE_MODULE="$<TARGET_FILE:config_fixture>")
endif()
