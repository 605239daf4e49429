# Users' projects are built without sanitizers, and could not link with a library that has them.
if(TAGWARDEN_SANITIZE)
  return()
endif()

file(GLOB tests CONFIGURE_DEPENDS *_test.py)
foreach(test IN LISTS tests)
  cmake_path(GET test STEM name)
  add_test(NAME install.${name} COMMAND /usr/bin/python3 -B ${test})
  set_tests_properties(install.${name} PROPERTIES TIMEOUT 600 ENVIRONMENT TAGWARDEN_BUILD=${PROJECT_BINARY_DIR})
endforeach()
