add_executable(client_flood main.cpp)
target_link_libraries(client_flood PRIVATE tw_net CLI11::CLI11)
