tagwarden_module(witness module/witness.cpp)

add_test(NAME outside.promises_hold_under_faults
         COMMAND python3 -B run local --program $<TARGET_FILE:tagwarden> --nodes 3 --rounds 1 --rate 50
         WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
set(tests outside.promises_hold_under_faults)
# This tests the checker, which is Python.
if(NOT TAGWARDEN_SANITIZE)
  add_test(NAME outside.doctored_records_fail COMMAND python3 -B -m unittest outside.doctored_test
           WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  list(APPEND tests outside.doctored_records_fail)
endif()
set_tests_properties(${tests} PROPERTIES ENVIRONMENT TAGWARDEN_PROGRAM=$<TARGET_FILE:tagwarden> TIMEOUT 600)
