tagwarden_module(cases_module module/cases.cpp)
tagwarden_tests(cases tw_sim tw_module tw_launch tw_client tw_report nlohmann_json::nlohmann_json)
target_compile_definitions(cases_test PRIVATE TAGWARDEN="$<TARGET_FILE:tagwarden>"
                                              COUNTING_MODULE="$<TARGET_FILE:counting>"
                                              BOOKS_MODULE="$<TARGET_FILE:books>"
                                              CASES_MODULE="$<TARGET_FILE:cases_module>")
add_dependencies(cases_test tagwarden cases_module)

add_test(NAME cases.port_digests COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/port_digests_test.py)
set_tests_properties(
  cases.port_digests
  PROPERTIES ENVIRONMENT "TAGWARDEN_BUILD=${PROJECT_BINARY_DIR};PYTHONPATH=${PROJECT_SOURCE_DIR}/examples/port"
             TIMEOUT 600)
