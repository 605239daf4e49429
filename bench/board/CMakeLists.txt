add_library(bench_board INTERFACE)
target_include_directories(bench_board INTERFACE .. ../../examples ../../include)
target_link_libraries(bench_board INTERFACE Boost::headers)

add_executable(bench-score main.cpp)
target_link_libraries(bench-score PRIVATE bench_board nlohmann_json::nlohmann_json)
tagwarden_tests(board bench_board)
