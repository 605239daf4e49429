add_executable(log_bench main.cpp)
target_link_libraries(log_bench PRIVATE tw_storage CLI11::CLI11)
