cmake_minimum_required(VERSION 3.25)
project(Tagwarden VERSION 0.5.0 LANGUAGES C CXX)

option(TAGWARDEN_TESTS "Build the tests" ${PROJECT_IS_TOP_LEVEL})
option(TAGWARDEN_PYTHON "Build the Python package" ${PROJECT_IS_TOP_LEVEL})
option(TAGWARDEN_UNITY "Compile each library's files in groups" ON)
option(TAGWARDEN_ONLY_C "Build nothing but the client for C, as for another architecture" OFF)
option(TAGWARDEN_FUZZ "Build the fuzzer, which needs Clang" OFF)
set(TAGWARDEN_SANITIZE "" CACHE STRING "Sanitizers to build with, such as address,undefined or thread")
set(TAGWARDEN_PROFILE "" CACHE STRING "The step of packaging/build: record or use")

include(cmake/Settings.cmake)
include(cmake/Profile.cmake)
include(cmake/Dependencies.cmake)
include(cmake/Targets.cmake)
include(cmake/Module.cmake)

# The public headers: all that a user's module needs.
add_library(tagwarden_sdk INTERFACE)
add_library(Tagwarden::sdk ALIAS tagwarden_sdk)
target_include_directories(tagwarden_sdk INTERFACE $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>
                           $<INSTALL_INTERFACE:include>)
target_compile_features(tagwarden_sdk INTERFACE cxx_std_20)
# Fused multiply-add, or a `char` that is unsigned on ARM, would let two hosts compute different bytes.
target_compile_options(tagwarden_sdk INTERFACE -ffp-contract=off -fsigned-char)
# Without it a large local array could reach past the guard at the end of its stack, unnoticed.
target_compile_options(tagwarden_sdk INTERFACE -fstack-clash-protection)
target_link_libraries(tagwarden_sdk INTERFACE Boost::headers)

if(TAGWARDEN_ONLY_C)
  foreach(folder common/base common/model common/module common/os copies/storage core/history core/skew network/courier
                 network/framing network/trust runtime/protocol clients/client clients/c)
    add_subdirectory(src/${folder})
  endforeach()
  include(cmake/LibraryForC.cmake)
  add_subdirectory(packaging)
  return()
endif()

# `tagwarden new` looks for it beside bin/.
file(MAKE_DIRECTORY ${PROJECT_BINARY_DIR}/share/tagwarden)
file(CREATE_LINK ${PROJECT_SOURCE_DIR}/packaging/template ${PROJECT_BINARY_DIR}/share/tagwarden/template SYMBOLIC)

tagwarden_add_folders(src/*)
if(PROJECT_IS_TOP_LEVEL)
  tagwarden_add_folders(examples)
endif()
tagwarden_product()
# Python itself is not built with sanitizers, so it could not load the extension.
if(TAGWARDEN_PYTHON AND NOT TAGWARDEN_SANITIZE)
  add_subdirectory(python)
endif()
if(PROJECT_IS_TOP_LEVEL)
  add_subdirectory(bench)
endif()
# A wheel from pip takes only the Python package, and none of Debian's files.
if(PROJECT_IS_TOP_LEVEL AND NOT TAGWARDEN_WHEEL)
  include(cmake/Install.cmake)
  add_subdirectory(packaging)
endif()
if(TAGWARDEN_TESTS)
  tagwarden_add_folders(tests)
  add_subdirectory(cmake/test_order)
endif()
