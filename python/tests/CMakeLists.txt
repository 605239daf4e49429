tagwarden_module(python_neighbours neighbours.cpp)

file(GLOB tests CONFIGURE_DEPENDS *_test.py)
foreach(test IN LISTS tests)
  cmake_path(GET test STEM name)
  add_test(NAME python.${name} COMMAND ${Python_EXECUTABLE} -B ${test})
  set_tests_properties(python.${name} PROPERTIES TIMEOUT 600 ENVIRONMENT
                       "TAGWARDEN_BUILD=${PROJECT_BINARY_DIR};PYTHONPATH=${PROJECT_BINARY_DIR}/lib/python3/dist-packages")
endforeach()
