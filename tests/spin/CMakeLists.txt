# The model has none of our C++ in it.
if(TAGWARDEN_SANITIZE)
  return()
endif()

set(check ${CMAKE_CURRENT_SOURCE_DIR}/check)

add_test(NAME spin.rule_holds COMMAND ${check} replication holds)
foreach(weakening ONE_PEER ONE_ROUND NO_PULL SECOND_VOTE)
  string(TOLOWER ${weakening} name)
  add_test(NAME spin.fails_with_${name} COMMAND ${check} replication fails -D${weakening})
endforeach()

add_test(NAME spin.roster_holds COMMAND ${check} roster holds)
foreach(weakening ONE_CLAIM NO_EXCHANGE)
  string(TOLOWER ${weakening} name)
  add_test(NAME spin.roster_fails_with_${name} COMMAND ${check} roster fails -D${weakening})
endforeach()
