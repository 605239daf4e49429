tagwarden_module(port_v2 module/port_v2.cpp)
target_include_directories(port_v2 PRIVATE ${PROJECT_SOURCE_DIR}/examples)

tagwarden_tests(changes tw_change tw_launch tw_sim tw_random_federation tw_plan)
target_compile_definitions(changes_test PRIVATE TAGWARDEN="$<TARGET_FILE:tagwarden>"
                                                COUNTING_MODULE="$<TARGET_FILE:counting>")
add_dependencies(changes_test tagwarden counting)

add_test(NAME changes.port COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/port_test.py)
set_tests_properties(changes.port PROPERTIES TIMEOUT 600 ENVIRONMENT
                     "TAGWARDEN_BUILD=${PROJECT_BINARY_DIR};PYTHONPATH=${PROJECT_SOURCE_DIR}/examples/port")
