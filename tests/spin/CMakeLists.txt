# The model has none of our C++ in it.
if(TAGWARDEN_SANITIZE)
  return()
endif()

set(check ${CMAKE_CURRENT_SOURCE_DIR}/check)

add_test(NAME spin.rule_holds COMMAND ${check} holds)
foreach(weakening ONE_PEER ONE_ROUND NO_PULL SECOND_VOTE)
  string(TOLOWER ${weakening} name)
  add_test(NAME spin.fails_with_${name} COMMAND ${check} fails -D${weakening})
endforeach()
