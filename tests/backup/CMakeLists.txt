tagwarden_tests(backups tw_backup tw_client tw_launch tw_sim tw_random_federation tw_plan)
target_compile_definitions(backups_test PRIVATE TAGWARDEN="$<TARGET_FILE:tagwarden>" COUNTING_MODULE=""
                                                BOOKS_MODULE="$<TARGET_FILE:books>"
                                                TERMINAL_MODULE="$<TARGET_FILE:terminal>"
                                                LATER_MODULE="$<TARGET_FILE:terminal_1>")
add_dependencies(backups_test tagwarden books terminal terminal_1)

if(TARGET python_package)
  tagwarden_rig_cases(lost_code LostCodeTest)
endif()
