# The shared library for C. It has the whole client in it, so that its soname need not change with each release.
set(c_symbols ${PROJECT_SOURCE_DIR}/src/clients/c/symbols.map)
add_library(tagwarden_c SHARED $<TARGET_OBJECTS:tw_c>)
add_library(Tagwarden::c ALIAS tagwarden_c)
set_target_properties(tagwarden_c PROPERTIES OUTPUT_NAME tagwarden-c EXPORT_NAME c SOVERSION 1
                      VERSION 1.${PROJECT_VERSION_MINOR}.${PROJECT_VERSION_PATCH} LINK_DEPENDS ${c_symbols})
target_include_directories(tagwarden_c INTERFACE $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>
                           $<INSTALL_INTERFACE:include>)
target_link_libraries(tagwarden_c PRIVATE tw_c)
target_link_options(tagwarden_c PRIVATE LINKER:--version-script=${c_symbols} LINKER:--as-needed)
configure_file(packaging/tagwarden-c.pc.in lib/pkgconfig/tagwarden-c.pc @ONLY)
install(TARGETS tagwarden_c EXPORT Tagwarden LIBRARY DESTINATION lib COMPONENT c NAMELINK_COMPONENT c_dev)
install(FILES include/tagwarden/c.h DESTINATION include/tagwarden COMPONENT c_dev)
install(FILES ${PROJECT_BINARY_DIR}/lib/pkgconfig/tagwarden-c.pc DESTINATION lib/pkgconfig COMPONENT c_dev)
