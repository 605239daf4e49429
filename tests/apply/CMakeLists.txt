tagwarden_module(terminal module/terminal.cpp)
target_include_directories(terminal PRIVATE ..)
foreach(version 1 15)
  tagwarden_module(terminal_${version} module/later.cpp)
  target_include_directories(terminal_${version} PRIVATE ..)
  target_compile_definitions(terminal_${version} PRIVATE VERSION=${version})
endforeach()

foreach(factor 1 10)
  tagwarden_module(scale_${factor} module/scale.cpp)
  target_compile_definitions(scale_${factor} PRIVATE FACTOR=${factor})
endforeach()

tagwarden_tests(applying tw_apply tw_client tw_launch tw_sim)
target_compile_definitions(applying_test PRIVATE TAGWARDEN="$<TARGET_FILE:tagwarden>"
                                                 TERMINAL_MODULE="$<TARGET_FILE:terminal>"
                                                 COUNTING_MODULE="" BOOKS_MODULE="")
add_dependencies(applying_test tagwarden terminal terminal_1 terminal_15 scale_1 scale_10)

# Their modules are in Python, which is not built with sanitizers.
if(NOT TAGWARDEN_SANITIZE)
  tagwarden_rig_cases(deployments DeploymentTest)
  tagwarden_rig_cases(schedules ScheduleTest)
  tagwarden_rig_cases(devices_behind DeviceBehindTest)
  tagwarden_rig_cases(readers ReaderTest)
  tagwarden_rig_cases(data_files DataFileTest)
endif()
