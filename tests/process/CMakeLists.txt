tagwarden_module(counting module/counting.cpp)
tagwarden_tests(process tw_launch)
target_compile_definitions(process_test PRIVATE TAGWARDEN="$<TARGET_FILE:tagwarden>"
                                                COUNTING_MODULE="$<TARGET_FILE:counting>"
                                                OTHER_MODULE="$<TARGET_FILE:hello>")
add_dependencies(process_test tagwarden counting hello)
