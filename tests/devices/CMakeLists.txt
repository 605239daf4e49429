tagwarden_module(pumps module/pumps.cpp)
tagwarden_module(brakes module/brakes.cpp)
tagwarden_module(valves module/valves.cpp)
tagwarden_tests(devices tw_launch tw_client nlohmann_json::nlohmann_json)
target_compile_definitions(devices_test PRIVATE TAGWARDEN="$<TARGET_FILE:tagwarden>"
                                                COUNTING_MODULE="$<TARGET_FILE:counting>"
                                                BRAKES_MODULE="$<TARGET_FILE:brakes>"
                                                VALVES_MODULE="$<TARGET_FILE:valves>"
                                                BOOKS_MODULE="$<TARGET_FILE:pumps>")
add_dependencies(devices_test tagwarden pumps brakes valves)
