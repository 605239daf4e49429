tagwarden_tests(check tw_cli)
add_dependencies(check_test config_fixture)
target_compile_definitions(check_test PRIVATE FIXTURE_MODULE="$<TARGET_FILE:config_fixture>")
