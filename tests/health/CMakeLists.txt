tagwarden_module(troubled module/troubled.cpp)

# Most of a case is waiting, so each is a test of its own.
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS verdict_test.py)
file(STRINGS verdict_test.py cases REGEX "def test_")
foreach(case IN LISTS cases)
  string(REGEX REPLACE ".*def test_([a-z_]+).*" "\\1" name "${case}")
  add_test(NAME verdict.${name} COMMAND /usr/bin/python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/verdict_test.py VerdictTest.test_${name})
  set_tests_properties(verdict.${name} PROPERTIES TIMEOUT 600 ENVIRONMENT
                       "TAGWARDEN_BUILD=${PROJECT_BINARY_DIR};PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/monitoring")
endforeach()
