tagwarden_tests(frozen_protocol tw_protocol tw_courier)
target_compile_definitions(frozen_protocol_test PRIVATE RECORDED="${CMAKE_CURRENT_SOURCE_DIR}"
                                                        OUTPUT="${CMAKE_CURRENT_BINARY_DIR}")

if(TARGET python_package)
  tagwarden_rig_cases(recorded_client RecordedClientTest)
endif()
