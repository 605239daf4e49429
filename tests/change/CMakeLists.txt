tagwarden_module(port_v2 module/port_v2.cpp)
target_include_directories(port_v2 PRIVATE ${PROJECT_SOURCE_DIR}/examples)

foreach(version 1 2)
  add_library(rate_${version} SHARED module/tariff.cpp)
  target_compile_definitions(rate_${version} PRIVATE TARIFF=${version})
  tagwarden_module(billed_${version} module/billed.cpp)
  target_link_libraries(billed_${version} PRIVATE rate_${version})
  set_target_properties(rate_${version} PROPERTIES OUTPUT_NAME rate)
  set_target_properties(rate_${version} billed_${version} PROPERTIES
                        LIBRARY_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR}/version-${version})
endforeach()

tagwarden_tests(changes tw_change tw_launch tw_sim tw_random_federation tw_plan)
target_compile_definitions(changes_test PRIVATE TAGWARDEN="$<TARGET_FILE:tagwarden>"
                                                COUNTING_MODULE="$<TARGET_FILE:counting>"
                                                BILLED="${CMAKE_CURRENT_BINARY_DIR}/version-")
add_dependencies(changes_test tagwarden counting billed_1 billed_2)

add_test(NAME changes.port COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/port_test.py)
set_tests_properties(changes.port PROPERTIES TIMEOUT 600 ENVIRONMENT
                     "TAGWARDEN_BUILD=${PROJECT_BINARY_DIR};PYTHONPATH=${PROJECT_SOURCE_DIR}/examples/port")

add_library(rename_trap MODULE module/rename_trap.cpp)
set_target_properties(rename_trap PROPERTIES CXX_VISIBILITY_PRESET default)
# It is loaded ahead of a sanitizer's runtime.
target_compile_options(rename_trap PRIVATE -fno-sanitize=all)
tagwarden_cases_in(${CMAKE_CURRENT_SOURCE_DIR}/lost_node_test.py cases)
foreach(case IN LISTS cases)
  add_test(NAME changes.lost_node.${case} COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/lost_node_test.py
                                                  LostNode.test_${case})
  set_tests_properties(changes.lost_node.${case} PROPERTIES TIMEOUT 600 ENVIRONMENT
                       "TAGWARDEN=$<TARGET_FILE:tagwarden>;TRAP=$<TARGET_FILE:rename_trap>;MODULE=$<TARGET_FILE:counting>")
endforeach()
