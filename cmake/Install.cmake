# What `cmake --install` copies. The build folder gets the same layout, so that it can stand in for an installation.
include(CMakePackageConfigHelpers)

# One shared library holds the client and all under it, so its users need none of our dependencies' headers.
add_library(tagwarden_client SHARED $<TARGET_OBJECTS:tw_client>)
set_target_properties(tagwarden_client PROPERTIES OUTPUT_NAME tagwarden-client EXPORT_NAME client
                      VERSION ${PROJECT_VERSION} SOVERSION ${PROJECT_VERSION_MAJOR}.${PROJECT_VERSION_MINOR})
target_link_libraries(tagwarden_client PUBLIC tagwarden_sdk Threads::Threads PRIVATE tw_client)
target_link_options(tagwarden_client PRIVATE LINKER:--exclude-libs,ALL LINKER:--as-needed)
add_dependencies(product tagwarden_client)
set_target_properties(tagwarden_sdk PROPERTIES EXPORT_NAME sdk)

include(cmake/LibraryForC.cmake)
add_dependencies(product tagwarden_c)

install(TARGETS tagwarden tagwarden_client tagwarden_sdk EXPORT Tagwarden
        RUNTIME DESTINATION bin COMPONENT runtime
        LIBRARY DESTINATION lib COMPONENT runtime NAMELINK_COMPONENT dev)
install(FILES packaging/tagwarden@.service DESTINATION lib/systemd/system COMPONENT runtime)
install(FILES packaging/sysusers.conf DESTINATION lib/sysusers.d RENAME tagwarden.conf COMPONENT runtime)
install(FILES packaging/60-tagwarden.rules DESTINATION lib/udev/rules.d COMPONENT runtime)
install(DIRECTORY packaging/template DESTINATION share/tagwarden COMPONENT runtime PATTERN __pycache__ EXCLUDE)
install(DIRECTORY monitoring DESTINATION share/tagwarden COMPONENT runtime)
install(DIRECTORY docs/ DESTINATION share/doc/tagwarden/manual COMPONENT runtime)
install(FILES README.md CHANGELOG.md DESTINATION share/doc/tagwarden COMPONENT runtime)
install(DIRECTORY include/tagwarden DESTINATION include COMPONENT dev PATTERN c.h EXCLUDE)

set(config_folder lib/cmake/Tagwarden)
set(built_config ${PROJECT_BINARY_DIR}/${config_folder})
# A project goes on asking for the version that it was written for, and its source builds with later ones.
write_basic_package_version_file(${built_config}/TagwardenConfigVersion.cmake COMPATIBILITY SameMajorVersion)
foreach(file TagwardenConfig.cmake Module.cmake)
  configure_file(cmake/${file} ${built_config}/${file} COPYONLY)
endforeach()
export(EXPORT Tagwarden NAMESPACE Tagwarden:: FILE ${built_config}/TagwardenTargets.cmake)
install(EXPORT Tagwarden NAMESPACE Tagwarden:: FILE TagwardenTargets.cmake DESTINATION ${config_folder} COMPONENT dev)
install(FILES cmake/TagwardenConfig.cmake cmake/Module.cmake ${built_config}/TagwardenConfigVersion.cmake
        DESTINATION ${config_folder} COMPONENT dev)
