tagwarden_module(shapes module.cpp)
target_link_libraries(shapes PRIVATE bench_board)
