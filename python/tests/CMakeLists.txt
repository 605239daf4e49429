tagwarden_module(python_neighbours neighbours.cpp)
Python_add_library(python_gauge MODULE gauge.cpp)
set_target_properties(python_gauge PROPERTIES OUTPUT_NAME gauge LIBRARY_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR}
                                              CXX_VISIBILITY_PRESET hidden)
target_include_directories(python_gauge SYSTEM PRIVATE ${PYBIND11_INCLUDE})

file(GLOB tests CONFIGURE_DEPENDS *_test.py)
foreach(test IN LISTS tests)
  cmake_path(GET test STEM name)
  add_test(NAME python.${name} COMMAND ${Python_EXECUTABLE} -B ${test})
  set_tests_properties(python.${name} PROPERTIES TIMEOUT 600 ENVIRONMENT
                       "TAGWARDEN_BUILD=${PROJECT_BINARY_DIR};PYTHONPATH=${PROJECT_BINARY_DIR}/lib/python3/dist-packages")
endforeach()
