add_subdirectory(board)
add_subdirectory(shapes)
add_custom_target(bench)
add_dependencies(bench product shapes bench-score)

if(TAGWARDEN_TESTS)
  foreach(part IN ITEMS shapes interfaces side_by_side late_feeds)
    add_test(NAME bench.${part} COMMAND python3 -B -m unittest harness.${part}_test
             WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
    set_tests_properties(bench.${part} PROPERTIES ENVIRONMENT TAGWARDEN_BUILD=${PROJECT_BINARY_DIR} TIMEOUT 600)
  endforeach()
endif()
