# GoogleTest's tests are listed only when ctest runs. This folder comes last, so that all are known by then.
set_property(DIRECTORY PROPERTY TEST_INCLUDE_FILES ${CMAKE_CURRENT_SOURCE_DIR}/longest_first.cmake
                                                   ${CMAKE_CURRENT_SOURCE_DIR}/long_simulations.cmake
                                                   ${CMAKE_CURRENT_SOURCE_DIR}/quiet_host.cmake)

# Two runs of ctest at once each need a folder for their logs. This one has the same tests.
file(WRITE ${PROJECT_BINARY_DIR}/beside/CTestTestfile.cmake "subdirs(\"${PROJECT_BINARY_DIR}\")\n")
