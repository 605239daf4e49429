tagwarden_tests(history_commands tw_cli tw_sim)
tagwarden_module(mixer_test_module module/mixer.cpp)
tagwarden_module(changed_mixer_test_module module/mixer.cpp)
target_compile_definitions(mixer_test_module PRIVATE MIXER_CAP=1000000)
target_compile_definitions(changed_mixer_test_module PRIVATE MIXER_CAP=20)
add_dependencies(history_commands_test mixer_test_module changed_mixer_test_module)
target_compile_definitions(history_commands_test PRIVATE MODULE="$<TARGET_FILE:mixer_test_module>"
                           CHANGED_MODULE="$<TARGET_FILE:changed_mixer_test_module>")
