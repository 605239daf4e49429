cmake_minimum_required(VERSION 3.25)
project(TagwardenPeers LANGUAGES C CXX)

include(../../cmake/Settings.cmake)
find_package(Boost 1.81 REQUIRED)
find_package(CLI11 REQUIRED)
find_package(CycloneDDS REQUIRED)
find_package(HELICS QUIET)
find_library(NATS_LIBRARY nats REQUIRED)

function(peer name)
  add_executable(${name} ${name}.cpp)
  target_include_directories(${name} PRIVATE .. ../../examples ../../include)
  target_link_libraries(${name} PRIVATE Boost::headers CLI11::CLI11 ${ARGN})
endfunction()

# Generated code is not ours to lint.
add_custom_command(OUTPUT sample.c sample.h COMMAND idlc ${PROJECT_SOURCE_DIR}/sample.idl DEPENDS sample.idl)
add_library(dds_sample STATIC sample.c)
set_target_properties(dds_sample PROPERTIES EXPORT_COMPILE_COMMANDS OFF)
target_include_directories(dds_sample SYSTEM PUBLIC ${PROJECT_BINARY_DIR})
target_link_libraries(dds_sample PUBLIC CycloneDDS::ddsc)

peer(dds dds_sample)
peer(jetstream ${NATS_LIBRARY})
if(HELICS_FOUND)
  peer(helics HELICS::helics)
endif()
