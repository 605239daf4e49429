tagwarden_module(port module.cpp)
tagwarden_module(port_next module.cpp)
target_compile_definitions(port_next PRIVATE PORT_DECELERATION=2400)
add_executable(port_gateway gateway/main.cpp gateway/uplink.cpp)
add_executable(port_vehicles vehicle/main.cpp)
target_link_libraries(port_gateway PRIVATE Tagwarden::client nlohmann_json::nlohmann_json)
target_link_libraries(port_vehicles PRIVATE Tagwarden::client nlohmann_json::nlohmann_json)
tagwarden_tests(port Tagwarden::sdk)

if(TAGWARDEN_TESTS)
  add_test(NAME port.driver COMMAND python3 -B -m unittest discover -p "*_test.py"
           WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  set_tests_properties(port.driver PROPERTIES ENVIRONMENT TAGWARDEN_BUILD=${PROJECT_BINARY_DIR} TIMEOUT 600)
endif()
