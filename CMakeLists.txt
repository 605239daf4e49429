cmake_minimum_required(VERSION 3.25)
project(Tagwarden VERSION 0.1.0 LANGUAGES C CXX)

option(TAGWARDEN_TESTS "Build the tests" ${PROJECT_IS_TOP_LEVEL})
option(TAGWARDEN_PYTHON "Build the Python package" ${PROJECT_IS_TOP_LEVEL})
option(TAGWARDEN_FUZZ "Build the fuzzer, which needs Clang" OFF)
set(TAGWARDEN_SANITIZE "" CACHE STRING "Sanitizers to build with, such as address,undefined or thread")

include(cmake/Settings.cmake)
include(cmake/Dependencies.cmake)
include(cmake/Targets.cmake)

# The public headers: all that a user's module needs.
add_library(tagwarden_sdk INTERFACE)
add_library(Tagwarden::sdk ALIAS tagwarden_sdk)
target_include_directories(tagwarden_sdk INTERFACE ${PROJECT_SOURCE_DIR}/include)
target_compile_features(tagwarden_sdk INTERFACE cxx_std_20)
target_link_libraries(tagwarden_sdk INTERFACE Boost::headers)

tagwarden_add_folders(src)
tagwarden_add_folders(examples)
tagwarden_product()
# Python itself is not built with sanitizers, so it could not load the extension.
if(TAGWARDEN_PYTHON AND NOT TAGWARDEN_SANITIZE)
  add_subdirectory(python)
endif()
if(PROJECT_IS_TOP_LEVEL)
  add_subdirectory(bench)
endif()
if(TAGWARDEN_TESTS)
  tagwarden_add_folders(tests)
endif()
