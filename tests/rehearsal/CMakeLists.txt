tagwarden_module(rehearsed module/depot.cpp)
tagwarden_tests(rehearsal tw_simulate tw_sim tw_random_federation)
add_dependencies(rehearsal_test tagwarden rehearsed)
target_compile_definitions(rehearsal_test PRIVATE TAGWARDEN="$<TARGET_FILE:tagwarden>"
                                                  DEPOT="${CMAKE_CURRENT_SOURCE_DIR}/depot.toml")

tagwarden_rig_cases(simulate SimulateTest)
if(TARGET python_package)
  tagwarden_rig_cases(simulate_python PythonTest)
endif()
