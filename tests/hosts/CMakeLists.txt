tagwarden_module(hosts module/hosts.cpp module/unprotected.cpp)
set_source_files_properties(module/unprotected.cpp PROPERTIES COMPILE_OPTIONS
                            "-fno-stack-clash-protection;-fno-sanitize=all")

# It is loaded ahead of a sanitizer's runtime.
add_library(other_libm MODULE module/other_libm.cpp)
target_compile_options(other_libm PRIVATE -fno-sanitize=all)

add_library(tariffs SHARED module/tariffs.cpp)
target_link_libraries(hosts PRIVATE tariffs)
target_link_options(hosts PRIVATE LINKER:--no-as-needed)

tagwarden_module(unruly module/unruly.cpp)
tagwarden_module(lamp module/lamp.cpp)
tagwarden_module(unloadable module/unloadable.cpp)

tagwarden_tests(hosts tw_launch tw_client nlohmann_json::nlohmann_json)
target_compile_definitions(hosts_test PRIVATE TAGWARDEN="$<TARGET_FILE:tagwarden>"
                                              COUNTING_MODULE="$<TARGET_FILE:counting>"
                                              BOOKS_MODULE="$<TARGET_FILE:books>"
                                              HOSTS_MODULE="$<TARGET_FILE:hosts>"
                                              UNRULY_MODULE="$<TARGET_FILE:unruly>"
                                              LAMP_MODULE="$<TARGET_FILE:lamp>"
                                              UNLOADABLE_MODULE="$<TARGET_FILE:unloadable>"
                                              LINKED_LIBRARY="$<TARGET_FILE:tariffs>"
                                              OTHER_LIBM="$<TARGET_FILE:other_libm>")
add_dependencies(hosts_test tagwarden counting books hosts unruly lamp unloadable other_libm)
