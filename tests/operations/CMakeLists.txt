tagwarden_tests(operations tw_launch tw_client tw_operate nlohmann_json::nlohmann_json)
target_compile_definitions(operations_test PRIVATE TAGWARDEN="$<TARGET_FILE:tagwarden>"
                                                   COUNTING_MODULE="$<TARGET_FILE:counting>"
                                                   BOOKS_MODULE="$<TARGET_FILE:books>")
add_dependencies(operations_test tagwarden books counting)
