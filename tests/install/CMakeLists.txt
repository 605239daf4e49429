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

file(GLOB runbooks CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/docs/runbooks/[a-z]*.md)
foreach(runbook IN LISTS runbooks)
  cmake_path(GET runbook STEM name)
  add_test(NAME runbook.${name} COMMAND /usr/bin/python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/runbook.py ${name})
  set_tests_properties(runbook.${name} PROPERTIES TIMEOUT 600 ENVIRONMENT TAGWARDEN_BUILD=${PROJECT_BINARY_DIR})
endforeach()
