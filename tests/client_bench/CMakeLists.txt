add_executable(client_bench main.cpp)
target_include_directories(client_bench PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(client_bench PRIVATE Tagwarden::client CLI11::CLI11)

add_executable(languages_bench languages.cpp)
target_include_directories(languages_bench PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(languages_bench PRIVATE tw_c)
