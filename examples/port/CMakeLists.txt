tagwarden_module(port module.cpp)
tagwarden_tests(port Tagwarden::sdk)

if(TAGWARDEN_TESTS)
  add_test(NAME port.driver COMMAND python3 -B -m unittest discover -p "*_test.py"
           WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  set_tests_properties(port.driver PROPERTIES ENVIRONMENT TAGWARDEN_BUILD=${PROJECT_BINARY_DIR} TIMEOUT 600)
endif()
