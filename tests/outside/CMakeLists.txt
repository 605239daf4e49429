tagwarden_module(witness module/witness.cpp)
tagwarden_module(fleet_witness module/fleet_witness.cpp)
tagwarden_module(roam_witness module/roam_witness.cpp)
configure_file(module/grow.py ${PROJECT_BINARY_DIR}/lib/grow.py COPYONLY)
add_executable(outside_roamer module/roamer.cpp)
target_link_libraries(outside_roamer PRIVATE Tagwarden::client nlohmann_json::nlohmann_json)

add_test(NAME outside.promises_hold_under_faults
         COMMAND python3 -B run local --program $<TARGET_FILE:tagwarden> --nodes 3 --rounds 1 --rate 50
         WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
# On fewer nodes the sentry's shard has a copy on the one that stays away.
add_test(NAME outside.power_cuts_with_other_code_or_a_lost_sender
         COMMAND python3 -B run local --program $<TARGET_FILE:tagwarden> --nodes 5 --rounds 1 --rate 50 --more-faults
                 --only kill_all_and_start_other_code --only kill_all_and_lose_a_sender
         WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
add_test(NAME outside.endless_microsteps COMMAND python3 -B run local --program $<TARGET_FILE:tagwarden> --nodes 3 --runaway
         WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
add_test(NAME outside.a_fleet_is_billed_exactly_under_faults
         COMMAND python3 -B run local --program $<TARGET_FILE:tagwarden> --nodes 3 --rounds 1 --rate 50 --fleet
         WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
add_test(NAME outside.restarts_beside_a_dead_node
         COMMAND python3 -B run local --program $<TARGET_FILE:tagwarden> --nodes 3 --rounds 1 --rate 50 --rooms --fleet
         WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
set(tests outside.restarts_beside_a_dead_node
          outside.promises_hold_under_faults outside.power_cuts_with_other_code_or_a_lost_sender
          outside.endless_microsteps outside.a_fleet_is_billed_exactly_under_faults)
# A trial rightly fails on nodes that are too slow for their deadlines, as sanitized ones are.
if(NOT TAGWARDEN_SANITIZE)
  add_test(NAME outside.code_is_applied_under_faults
           COMMAND python3 -B run local --program $<TARGET_FILE:tagwarden> --nodes 3 --rounds 1 --rate 50 --edits
                   --only apply_code --only kill_all --only wipe
           WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  list(APPEND tests outside.code_is_applied_under_faults)
endif()
# A roamer must get fresh commands, which sanitized nodes on a busy host need not give.
set(isolated ${PROJECT_SOURCE_DIR}/tools/isolated)
if(NOT TAGWARDEN_SANITIZE)
  add_test(NAME outside.roamers_on_bad_radios
           COMMAND ${isolated} python3 -B run local --program $<TARGET_FILE:tagwarden> --nodes 3 --rounds 1 --roamers 4
                   --period-ms 40 --only kill --only stutter --only kill_all --only apply_with_a_stop
           WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  list(APPEND tests outside.roamers_on_bad_radios)
endif()
# This tests the checker, which is Python.
if(NOT TAGWARDEN_SANITIZE)
  add_test(NAME outside.doctored_records_fail COMMAND python3 -B -m unittest outside.doctored_test
           WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  add_test(NAME outside.doctored_records_of_roamers_fail
           COMMAND ${isolated} python3 -B -m unittest outside.doctored_roamers_test
           WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  add_test(NAME outside.doctored_records_of_growth_fail COMMAND python3 -B -m unittest outside.doctored_growth_test
           WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  list(APPEND tests outside.doctored_records_fail outside.doctored_records_of_roamers_fail
                    outside.doctored_records_of_growth_fail)
endif()
set_tests_properties(${tests} PROPERTIES ENVIRONMENT TAGWARDEN_PROGRAM=$<TARGET_FILE:tagwarden> TIMEOUT 600)
