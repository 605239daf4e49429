tagwarden_module(watched module/watched.cpp)

# Debian's Selenium is for Debian's Python.
file(GLOB scripts CONFIGURE_DEPENDS *_test.py)
foreach(script IN LISTS scripts)
  cmake_path(GET script STEM name)
  string(REPLACE _test "" name ${name})
  add_test(NAME monitoring.${name} COMMAND /usr/bin/python3 -B ${script})
  set_tests_properties(monitoring.${name} PROPERTIES ENVIRONMENT TAGWARDEN_BUILD=${PROJECT_BINARY_DIR} TIMEOUT 600)
endforeach()
