# The build folder has the same layout as an installation. A wheel has only the package.
set(package_folder lib/python3/dist-packages/tagwarden)
set(destination ${package_folder})
if(TAGWARDEN_WHEEL)
  set(destination tagwarden)
endif()
set(built_package ${PROJECT_BINARY_DIR}/${package_folder})

if(NOT Python_EXECUTABLE)
  set(Python_EXECUTABLE /usr/bin/python3)
endif()
find_package(Python 3.11 REQUIRED COMPONENTS Interpreter Development.Module)
find_path(PYBIND11_INCLUDE pybind11/pybind11.h REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS native/*.cpp)
Python_add_library(python_core MODULE WITH_SOABI ${sources})
tagwarden_unity(python_core)
set_target_properties(python_core PROPERTIES OUTPUT_NAME _core LIBRARY_OUTPUT_DIRECTORY ${built_package}
                                             CXX_VISIBILITY_PRESET hidden)
target_include_directories(python_core PRIVATE ${CMAKE_CURRENT_SOURCE_DIR} SYSTEM PRIVATE ${PYBIND11_INCLUDE})
target_compile_definitions(python_core PRIVATE TAGWARDEN_VERSION="${PROJECT_VERSION}")
target_link_libraries(python_core PRIVATE tw_client tw_config tw_health)
target_link_options(python_core PRIVATE LINKER:--exclude-libs,ALL LINKER:--as-needed)
install(TARGETS python_core DESTINATION ${destination} COMPONENT python)

file(GLOB files CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR}/tagwarden tagwarden/*.py tagwarden/*.pyi
     tagwarden/py.typed)
file(MAKE_DIRECTORY ${built_package})
foreach(file IN LISTS files)
  file(CREATE_LINK ${CMAKE_CURRENT_SOURCE_DIR}/tagwarden/${file} ${built_package}/${file} SYMBOLIC)
  install(FILES tagwarden/${file} DESTINATION ${destination} COMPONENT python)
endforeach()

add_custom_target(python_package)
add_dependencies(python_package python_core)
add_dependencies(product python_package)

if(NOT TAGWARDEN_WHEEL)
  find_package(Python 3.11 EXACT REQUIRED COMPONENTS Interpreter Development.Embed)
  add_library(python_startup OBJECT host/startup.cpp)
  target_include_directories(python_startup PUBLIC ${CMAKE_CURRENT_SOURCE_DIR} ${TAGWARDEN_LAYERS}
                             SYSTEM PUBLIC ${PYBIND11_INCLUDE})
  target_compile_definitions(python_startup PRIVATE TAGWARDEN_PYTHON_PROGRAM="${Python_EXECUTABLE}")
  target_link_libraries(python_startup PUBLIC Tagwarden::sdk Python::Python)

  add_library(python_host MODULE host/host.cpp host/interpreter.cpp)
  target_link_libraries(python_host PRIVATE python_startup)
  add_executable(python_child child/confinement.cpp child/lifetime.cpp child/main.cpp child/policy.cpp)
  tagwarden_unity(python_child)
  target_link_libraries(python_child PRIVATE python_startup tw_os SQLite::SQLite3)

  set_target_properties(python_startup python_host python_child PROPERTIES
                        POSITION_INDEPENDENT_CODE ON CXX_VISIBILITY_PRESET hidden
                        LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib/tagwarden
                        RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib/tagwarden)
  set_target_properties(python_host PROPERTIES PREFIX "")
  set_target_properties(python_child PROPERTIES OUTPUT_NAME tw-python)
  install(TARGETS python_host python_child DESTINATION lib/tagwarden COMPONENT python)
  add_dependencies(python_package python_host python_child)
endif()

if(TAGWARDEN_TESTS)
  add_subdirectory(tests)
endif()
