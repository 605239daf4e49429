if(NOT TARGET python_package)
  return()
endif()

set(constructor _ZN2tw5shard6WorkerC1ENS_13WorkerAddressERKNS_3abi7CatalogERNS_5ShelfERNS_5ClockERNS_4skew9NodeClockERNS0_7NetworkERNS0_8ObserverEPNS0_7LodgingE)
set(receiver _ZN2tw5shard6Worker13on_peer_frameENS_13WorkerAddressESt4spanIKhLm18446744073709551615EE)

add_executable(tagwarden-next next_release.cpp ${PROJECT_SOURCE_DIR}/src/program/cli/main.cpp)
target_link_libraries(tagwarden-next PRIVATE tw_cli)
target_compile_definitions(tagwarden-next PRIVATE WORKER_CONSTRUCTOR="${constructor}" WORKER_RECEIVER="${receiver}")
target_link_options(tagwarden-next PRIVATE LINKER:--wrap=${constructor},--wrap=${receiver})
add_dependencies(tagwarden-next tagwarden python_package)

tagwarden_rig_cases(upgrade UpgradeTest)
