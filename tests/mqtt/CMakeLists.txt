tagwarden_tests(bridge tw_launch tw_mqtt)
target_compile_definitions(bridge_test PRIVATE TAGWARDEN="$<TARGET_FILE:tagwarden>"
                                               COUNTING_MODULE="$<TARGET_FILE:counting>"
                                               BOOKS_MODULE="$<TARGET_FILE:books>"
                                               MQTT_PAGE="${PROJECT_SOURCE_DIR}/docs/mqtt.md")
add_dependencies(bridge_test tagwarden books)

# It uses the Python package, which is not built with sanitizers.
if(NOT TAGWARDEN_SANITIZE)
  add_test(NAME bridge.odd_brokers COMMAND /usr/bin/python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/odd_brokers_test.py)
  set_tests_properties(bridge.odd_brokers PROPERTIES TIMEOUT 600 ENVIRONMENT
                       "TAGWARDEN_BUILD=${PROJECT_BINARY_DIR};PYTHONPATH=${PROJECT_BINARY_DIR}/lib/python3/dist-packages:${PROJECT_SOURCE_DIR}/python/tests")
endif()
