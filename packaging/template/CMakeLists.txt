cmake_minimum_required(VERSION 3.25)
set(CMAKE_BUILD_TYPE RelWithDebInfo CACHE STRING "Debug, Release or RelWithDebInfo")
project(@NAME@ LANGUAGES CXX)

find_package(Tagwarden 0.3 REQUIRED)
tagwarden_module(federates module.cpp)

enable_testing()
find_package(GTest REQUIRED)
add_executable(federates_test federates_test.cpp)
target_link_libraries(federates_test PRIVATE Tagwarden::sdk GTest::gtest_main)
add_dependencies(federates_test federates)
gtest_discover_tests(federates_test WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
