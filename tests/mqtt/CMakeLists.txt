tagwarden_tests(bridge tw_launch tw_mqtt)
target_compile_definitions(bridge_test PRIVATE TAGWARDEN="$<TARGET_FILE:tagwarden>"
                                               COUNTING_MODULE="$<TARGET_FILE:counting>"
                                               BOOKS_MODULE="$<TARGET_FILE:books>"
                                               MQTT_PAGE="${PROJECT_SOURCE_DIR}/docs/mqtt.md")
add_dependencies(bridge_test tagwarden books)
