# The model has none of our C++ in it.
if(TAGWARDEN_SANITIZE)
  return()
endif()

set(check ${CMAKE_CURRENT_SOURCE_DIR}/check)

add_test(NAME spin.rule_holds COMMAND ${check} holds)
foreach(weakening ONE_PEER ONE_ROUND NO_PULL SECOND_VOTE NO_TAIL)
  string(TOLOWER ${weakening} name)
  add_test(NAME spin.fails_with_${name} COMMAND ${check} fails -D${weakening})
endforeach()

add_test(NAME spin.leases_hold COMMAND ${check} holds -DLEASES)
foreach(weakening BLIND_TO_VOTER WHOLE_AT_JOIN)
  string(TOLOWER ${weakening} name)
  add_test(NAME spin.leases_fail_with_${name} COMMAND ${check} fails -DLEASES -D${weakening})
endforeach()

set(check_moving ${CMAKE_COMMAND} -E env MODEL=moving.pml ${check})
add_test(NAME spin.moving_holds COMMAND ${check_moving} holds)
foreach(weakening NO_FENCE UNSAVED_FENCE UNSTAMPED ONE_STAYER)
  string(TOLOWER ${weakening} name)
  add_test(NAME spin.moving_fails_with_${name} COMMAND ${check_moving} fails -D${weakening})
endforeach()
