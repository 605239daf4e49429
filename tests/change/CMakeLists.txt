tagwarden_module(port_v2 module/port_v2.cpp)
target_include_directories(port_v2 PRIVATE ${PROJECT_SOURCE_DIR}/examples)

foreach(version 1 2)
  add_library(weight_${version} SHARED module/weight.cpp)
  target_compile_definitions(weight_${version} PRIVATE WEIGHT=${version})
  tagwarden_module(weighted_${version} module/weighted.cpp)
  target_include_directories(weighted_${version} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(weighted_${version} PRIVATE weight_${version})
  set_target_properties(weight_${version} PROPERTIES OUTPUT_NAME weight)
  set_target_properties(weight_${version} weighted_${version} PROPERTIES
                        LIBRARY_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR}/version-${version})
endforeach()

tagwarden_tests(changes tw_change tw_launch tw_sim tw_random_federation tw_plan)
target_compile_definitions(changes_test PRIVATE TAGWARDEN="$<TARGET_FILE:tagwarden>"
                                                COUNTING_MODULE="$<TARGET_FILE:counting>"
                                                WEIGHTED="${CMAKE_CURRENT_BINARY_DIR}/version-")
add_dependencies(changes_test product counting weighted_1 weighted_2)

add_test(NAME changes.port COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/port_test.py)
set_tests_properties(changes.port PROPERTIES TIMEOUT 600 ENVIRONMENT
                     "TAGWARDEN_BUILD=${PROJECT_BINARY_DIR};PYTHONPATH=${PROJECT_SOURCE_DIR}/examples/port")
