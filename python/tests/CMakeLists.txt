tagwarden_module(python_neighbours neighbours.cpp)
foreach(name IN ITEMS bound gauge)
  Python_add_library(python_${name} MODULE ${name}.cpp)
  set_target_properties(python_${name} PROPERTIES OUTPUT_NAME ${name} CXX_VISIBILITY_PRESET hidden
                                                  LIBRARY_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
  target_include_directories(python_${name} SYSTEM PRIVATE ${PYBIND11_INCLUDE})
endforeach()

function(add_python_test name)
  add_test(NAME python.${name} COMMAND ${Python_EXECUTABLE} -B ${ARGN})
  set_tests_properties(python.${name} PROPERTIES TIMEOUT 600 ENVIRONMENT
                       "TAGWARDEN_BUILD=${PROJECT_BINARY_DIR};PYTHONPATH=${PROJECT_BINARY_DIR}/lib/python3/dist-packages")
endfunction()

file(GLOB tests CONFIGURE_DEPENDS *_test.py)
foreach(test IN LISTS tests)
  cmake_path(GET test STEM name)
  if(NOT name MATCHES "^(apply_stop|backlog|crossing|loading|recovery)_test$")
    add_python_test(${name} ${test})
    continue()
  endif()
  # Most of each case is waiting, and in turn they would come near the time limit.
  set(suite ${CMAKE_MATCH_1})
  tagwarden_cases_in(${test} cases)
  foreach(case IN LISTS cases)
    add_python_test(${suite}.${case} ${test} -k *.test_${case})
    set_tests_properties(python.${suite}.${case} PROPERTIES FAIL_REGULAR_EXPRESSION "Ran 0 tests")
  endforeach()
endforeach()

tagwarden_tests(python_proxy tw_module)
add_dependencies(python_proxy_test python_package)
