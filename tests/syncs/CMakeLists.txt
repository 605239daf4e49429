add_library(sync_spy MODULE spy.cpp)
set_target_properties(sync_spy PROPERTIES CXX_VISIBILITY_PRESET default)
# It is loaded ahead of a sanitizer's runtime.
target_compile_options(sync_spy PRIVATE -fno-sanitize=all)

add_test(NAME syncs.commands COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/commands_test.py)
set_tests_properties(syncs.commands PROPERTIES TIMEOUT 600 ENVIRONMENT
                     "TAGWARDEN=$<TARGET_FILE:tagwarden>;SPY=$<TARGET_FILE:sync_spy>;MODULE=$<TARGET_FILE:counting>")
