tagwarden_module(depot module/depot.cpp)

add_library(depot_fixture INTERFACE)
target_include_directories(depot_fixture INTERFACE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(depot_fixture INTERFACE tw_change tw_launch tw_mqtt GTest::gmock)
target_compile_definitions(depot_fixture INTERFACE TAGWARDEN="$<TARGET_FILE:tagwarden>" CMAKE="${CMAKE_COMMAND}"
                           COUNTING_MODULE="" BOOKS_MODULE="" DEPOT_MODULE="$<TARGET_FILE:depot>"
                           MQTT_PAGE="${PROJECT_SOURCE_DIR}/docs/mqtt.md" FORMATS="${CMAKE_CURRENT_SOURCE_DIR}")
add_dependencies(depot_fixture tagwarden depot)
if(TARGET python_package)
  target_compile_definitions(depot_fixture INTERFACE WITH_PYTHON)
  add_dependencies(depot_fixture python_package)
endif()

add_executable(write-stored-folders main.cpp)
target_link_libraries(write-stored-folders PRIVATE depot_fixture)

tagwarden_tests(stored_format depot_fixture tw_backup tw_storage_sim)
target_compile_definitions(stored_format_test PRIVATE OUTPUT="${CMAKE_CURRENT_BINARY_DIR}")

if(TARGET python_package)
  tagwarden_rig_cases(books BooksTest)
  tagwarden_rig_cases(harbour HarbourTest)
  tagwarden_rig_cases(toll TollTest)
  tagwarden_rig_cases(yard YardTest)
endif()
