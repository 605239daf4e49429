tagwarden_module(books module/books.cpp)
tagwarden_tests(clients tw_launch tw_client nlohmann_json::nlohmann_json)
target_compile_definitions(clients_test PRIVATE TAGWARDEN="$<TARGET_FILE:tagwarden>"
                                                COUNTING_MODULE="$<TARGET_FILE:counting>"
                                                BOOKS_MODULE="$<TARGET_FILE:books>")
add_dependencies(clients_test tagwarden books counting)
