# `cpack` makes one Debian package of each install component.
set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_NAME tagwarden)
set(CPACK_PACKAGE_CONTACT
    "Tagwarden maintainers <maintainers@users.noreply.tagwarden-deadline-bounded-logical-time.example>")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "runtime for federations with logical time and bounded waits")
set(CPACK_PACKAGE_DIRECTORY ${PROJECT_BINARY_DIR}/packages)
set(CPACK_STRIP_FILES ON)
set(CPACK_INSTALL_DEFAULT_DIRECTORY_PERMISSIONS
    OWNER_READ OWNER_WRITE OWNER_EXECUTE GROUP_READ GROUP_EXECUTE WORLD_READ WORLD_EXECUTE)
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
set(runtime "tagwarden (= ${PROJECT_VERSION})")

string(TIMESTAMP today "%a, %d %b %Y %H:%M:%S +0000" UTC)

# Names a component's package, and gives it the two files that Debian asks of each.
function(tagwarden_package component package section description)
  string(TOUPPER ${component} key)
  set(CPACK_DEBIAN_${key}_PACKAGE_NAME ${package} PARENT_SCOPE)
  set(CPACK_DEBIAN_${key}_PACKAGE_SECTION ${section} PARENT_SCOPE)
  set(CPACK_DEBIAN_${key}_DESCRIPTION ${description} PARENT_SCOPE)
  set(changelog ${CMAKE_CURRENT_BINARY_DIR}/${package}/changelog)
  configure_file(debian/changelog.in ${changelog})
  execute_process(COMMAND gzip -9nf ${changelog} COMMAND_ERROR_IS_FATAL ANY)
  install(FILES debian/copyright ${changelog}.gz DESTINATION share/doc/${package} COMPONENT ${component})
endfunction()

tagwarden_package(c libtagwarden-c1 libs "The client alone, for programs in C and in languages that call it.")
set(CPACK_DEBIAN_C_PACKAGE_CONTROL_EXTRA ${CMAKE_CURRENT_SOURCE_DIR}/debian/triggers ${CMAKE_CURRENT_BINARY_DIR}/c/shlibs)
file(CONFIGURE OUTPUT c/shlibs CONTENT "libtagwarden-c 1 libtagwarden-c1 (>= ${PROJECT_VERSION})\n")
# dpkg-shlibdeps knows only the libraries that are installed, and those of another architecture are not.
set(CPACK_DEBIAN_C_PACKAGE_SHLIBDEPS OFF)
set(CPACK_DEBIAN_C_PACKAGE_DEPENDS
    "libc6 (>= 2.36), libfmt9, libgcrypt20 (>= 1.10), libsqlite3-0, libssl3, libstdc++6 (>= 12), libxxhash0, libzstd1")
tagwarden_package(c_dev libtagwarden-c-dev libdevel "The header and the pkg-config file of the client for C.")
set(CPACK_DEBIAN_C_DEV_PACKAGE_DEPENDS "libtagwarden-c1 (= ${PROJECT_VERSION})")

if(TAGWARDEN_ONLY_C)
  include(CPack)
  return()
endif()

tagwarden_package(runtime tagwarden net "The tagwarden program, its systemd unit, the client library and the manual.")
set(CPACK_DEBIAN_RUNTIME_PACKAGE_DEPENDS "systemd | systemd-standalone-sysusers | systemd-sysusers")
set(CPACK_DEBIAN_RUNTIME_PACKAGE_SUGGESTS "chrony | linuxptp, tagwarden-dev, python3-tagwarden")
set(CPACK_DEBIAN_RUNTIME_PACKAGE_CONTROL_EXTRA ${CMAKE_CURRENT_SOURCE_DIR}/debian/postinst
    ${CMAKE_CURRENT_SOURCE_DIR}/debian/prerm ${CMAKE_CURRENT_SOURCE_DIR}/debian/postrm
    ${CMAKE_CURRENT_SOURCE_DIR}/debian/triggers ${CMAKE_CURRENT_BINARY_DIR}/shlibs)
file(CONFIGURE OUTPUT shlibs CONTENT
     "libtagwarden-client ${PROJECT_VERSION_MAJOR}.${PROJECT_VERSION_MINOR} tagwarden (>= ${PROJECT_VERSION})\n")
configure_file(tagwarden.1 tagwarden.1 COPYONLY)
execute_process(COMMAND gzip -9nf ${CMAKE_CURRENT_BINARY_DIR}/tagwarden.1 COMMAND_ERROR_IS_FATAL ANY)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/tagwarden.1.gz DESTINATION share/man/man1 COMPONENT runtime)
install(FILES debian/lintian-overrides DESTINATION share/lintian/overrides RENAME tagwarden COMPONENT runtime)

tagwarden_package(dev tagwarden-dev libdevel "Headers and CMake files for writing federates and clients in C++.")
set(CPACK_DEBIAN_DEV_PACKAGE_DEPENDS
    "${runtime}, libtagwarden-c-dev, cmake, g++ | c++-compiler, libboost1.81-dev, libgtest-dev, make")

if(TARGET python_package)
  tagwarden_package(python python3-tagwarden python "The Python client, and what a node needs to run Python federates.")
  set(CPACK_DEBIAN_PYTHON_PACKAGE_DEPENDS "${runtime}, python3 (>= 3.11~), python3 (<< 3.12)")
  install(FILES debian/python-lintian-overrides DESTINATION share/lintian/overrides RENAME python3-tagwarden
          COMPONENT python)
endif()

include(CPack)
