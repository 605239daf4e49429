tagwarden_tests(bridge tw_launch tw_mqtt)
target_compile_definitions(bridge_test PRIVATE TAGWARDEN="$<TARGET_FILE:tagwarden>"
                                               COUNTING_MODULE="$<TARGET_FILE:counting>"
                                               BOOKS_MODULE="$<TARGET_FILE:books>"
                                               VDA5050_MODULE="$<TARGET_FILE:vda5050>"
                                               VDA5050_EXAMPLE="${PROJECT_SOURCE_DIR}/examples/vda5050"
                                               VERSIONS="$<TARGET_FILE_DIR:clerk_1>"
                                               MQTT_PAGE="${PROJECT_SOURCE_DIR}/docs/mqtt.md")
add_dependencies(bridge_test tagwarden books vda5050 clerk_1 clerk_2)

# They use the Python package, which is not built with sanitizers.
if(NOT TAGWARDEN_SANITIZE)
  foreach(name odd_brokers full_shard slow_broker event_routes moved_progress)
    add_test(NAME bridge.${name} COMMAND /usr/bin/python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/${name}_test.py)
    set_tests_properties(bridge.${name} PROPERTIES TIMEOUT 600 ENVIRONMENT
                         "TAGWARDEN_BUILD=${PROJECT_BINARY_DIR};PYTHONPATH=${PROJECT_BINARY_DIR}/lib/python3/dist-packages:${PROJECT_SOURCE_DIR}/python/tests")
  endforeach()
endif()
