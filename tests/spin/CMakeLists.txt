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

add_test(NAME spin.boot_mark_holds COMMAND ${check} replication holds -DMARKS)
foreach(weakening NO_POSITION NO_BALLOT LATE_MARK FORGIVING)
  string(TOLOWER ${weakening} name)
  add_test(NAME spin.boot_mark_fails_with_${name} COMMAND ${check} replication fails -DMARKS -D${weakening})
endforeach()

add_test(NAME spin.roster_holds COMMAND ${check} roster holds)
foreach(weakening ONE_CLAIM NO_EXCHANGE)
  string(TOLOWER ${weakening} name)
  add_test(NAME spin.roster_fails_with_${name} COMMAND ${check} roster fails -D${weakening})
endforeach()

add_test(NAME spin.witness_holds COMMAND ${check} witness holds)
add_test(NAME spin.witness_holds_with_two_copies COMMAND ${check} witness holds -DCOPIES=2 -DFAULTS=3)
add_test(NAME spin.witness_fails_with_no_refusal COMMAND ${check} witness fails -DCOPIES=2 -DFAULTS=3 -DNO_REFUSAL)
foreach(weakening NO_SETTING_ASIDE NO_MARK INHERIT_ALL INHERIT_NONE NO_FORGETTING EARLY_WRITER)
  string(TOLOWER ${weakening} name)
  add_test(NAME spin.witness_fails_with_${name} COMMAND ${check} witness fails -D${weakening})
endforeach()

add_test(NAME spin.vacancy_holds COMMAND ${check} vacancy holds)
foreach(weakening ONE_FENCE NO_CATCH_UP NO_FENCE OWN_WORD TRUST_TRIED DEAF_TO_DOUBTED ONE_CLAIM FORMER_HOLDER EARLY_NAMING
                  ONE_NAMING FINAL_NAMING UNTESTED_DISK VOUCH_IN_VACANCY VOUCH_IN_CLAIM)
  string(TOLOWER ${weakening} name)
  add_test(NAME spin.vacancy_fails_with_${name} COMMAND ${check} vacancy fails -D${weakening})
endforeach()
