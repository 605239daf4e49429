# A header is included as LIBRARY/FILE, so each layer is a root for includes.
file(GLOB TAGWARDEN_LAYERS ${PROJECT_SOURCE_DIR}/src/*)

# These start no thread, so the thread sanitizer has nothing to find in them.
set(TAGWARDEN_THREADLESS_TESTS plan recovery replication sequential_model simulation)

# Adds every folder under `parent` that has a CMakeLists.txt.
function(tagwarden_add_folders parent)
  file(GLOB lists CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/${parent}/*/CMakeLists.txt)
  foreach(list IN LISTS lists)
    cmake_path(GET list PARENT_PATH folder)
    add_subdirectory(${folder})
  endforeach()
endfunction()

# Compiles the target's files in groups, since most of each file's time goes to the same headers.
function(tagwarden_unity target)
  set_target_properties(${target} PROPERTIES UNITY_BUILD ${TAGWARDEN_UNITY} UNITY_BUILD_BATCH_SIZE 10)
  # GCC takes each file of a group for a header.
  target_compile_options(${target} PRIVATE $<$<CXX_COMPILER_ID:GNU>:-Wno-subobject-linkage>)
endfunction()

# Builds the folder's *_test.cpp files into the program `name`_test, linked with the remaining arguments.
function(tagwarden_tests name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *_test.cpp)
  list(FILTER sources EXCLUDE REGEX "^sim/")
  if(NOT TAGWARDEN_TESTS OR NOT sources)
    return()
  endif()
  add_executable(${name}_test ${sources})
  tagwarden_unity(${name}_test)
  # So that checkouts in different folders can share a compiler cache.
  target_compile_options(${name}_test PRIVATE -fmacro-prefix-map=${PROJECT_SOURCE_DIR}/=)
  set_target_properties(${name}_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
  target_include_directories(${name}_test PRIVATE ${TAGWARDEN_LAYERS} ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name}_test PRIVATE ${ARGN} GTest::gmock GTest::gtest_main)
  if(TAGWARDEN_SANITIZE STREQUAL "thread" AND name IN_LIST TAGWARDEN_THREADLESS_TESTS)
    set_target_properties(${name}_test PROPERTIES EXCLUDE_FROM_ALL ON)
    return()
  endif()
  gtest_discover_tests(${name}_test TEST_PREFIX ${name}. DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60 NO_PRETTY_VALUES
                       PROPERTIES TIMEOUT 600)
endfunction()

# Sets `result` to the names of the cases in a Python test.
function(tagwarden_cases_in script result)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${script})
  file(STRINGS ${script} lines REGEX "def test_")
  list(TRANSFORM lines REPLACE ".*def test_([A-Za-z0-9_]+).*" "\\1")
  set(${result} ${lines} PARENT_SCOPE)
endfunction()

# Adds the cases of a class in `name`_test.py. Most of a case is waiting, so each is a test of its own.
function(tagwarden_rig_cases name class)
  set(script ${CMAKE_CURRENT_SOURCE_DIR}/${name}_test.py)
  tagwarden_cases_in(${script} cases)
  foreach(case IN LISTS cases)
    add_test(NAME ${name}.${case} COMMAND /usr/bin/python3 -B ${script} ${class}.test_${case})
    set_tests_properties(${name}.${case} PROPERTIES TIMEOUT 600 ENVIRONMENT
                         "TAGWARDEN_BUILD=${PROJECT_BINARY_DIR};PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/monitoring")
  endforeach()
endfunction()

# Builds the folder into the library tw_`name`, and the tests beside it.
function(tagwarden_library name)
  cmake_parse_arguments(ARG "" "" "USES;TESTS_USE" ${ARGN})
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *.cpp)
  list(FILTER sources EXCLUDE REGEX "(_test|^main)\\.cpp$|^(sim|fixtures)/")
  if(sources)
    add_library(tw_${name} STATIC ${sources})
    tagwarden_unity(tw_${name})
    set(scope PUBLIC)
  else()
    add_library(tw_${name} INTERFACE)
    set(scope INTERFACE)
  endif()
  cmake_path(GET CMAKE_CURRENT_SOURCE_DIR PARENT_PATH parent)
  target_include_directories(tw_${name} ${scope} ${parent})
  target_link_libraries(tw_${name} ${scope} ${ARG_USES})
  tagwarden_tests(${name} tw_${name} ${ARG_TESTS_USE})
endfunction()

# Adds the target `product`: the program and the examples, without any tests.
function(tagwarden_product)
  add_custom_target(product)
  add_dependencies(product tagwarden)
  get_directory_property(folders SUBDIRECTORIES)
  foreach(folder IN LISTS folders)
    cmake_path(GET folder PARENT_PATH parent)
    get_directory_property(targets DIRECTORY ${folder} BUILDSYSTEM_TARGETS)
    list(FILTER targets EXCLUDE REGEX "_test$")
    if(targets AND parent STREQUAL "${PROJECT_SOURCE_DIR}/examples")
      add_dependencies(product ${targets})
    endif()
  endforeach()
endfunction()
