tagwarden_tests(c_interface tw_launch tw_c nlohmann_json::nlohmann_json)
target_compile_definitions(c_interface_test PRIVATE TAGWARDEN="$<TARGET_FILE:tagwarden>"
                           COUNTING_MODULE="$<TARGET_FILE:counting>" BOOKS_MODULE="$<TARGET_FILE:books>")
add_dependencies(c_interface_test tagwarden books counting)
