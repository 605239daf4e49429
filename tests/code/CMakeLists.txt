foreach(version 1 2 3 4 5)
  tagwarden_module(versions_${version} module/versions.cpp)
  target_compile_definitions(versions_${version} PRIVATE VERSION=${version})
endforeach()
foreach(version 1 2 3 4 5 6 7)
  tagwarden_module(stays_${version} module/stays.cpp)
  target_compile_definitions(stays_${version} PRIVATE VERSION=${version})
endforeach()
foreach(version 1 5 6 7 8)
  tagwarden_module(till_${version} module/stays.cpp)
  target_compile_definitions(till_${version} PRIVATE VERSION=${version} SINK_ALONE)
endforeach()
foreach(version 1 2 3 4)
  tagwarden_module(tariffs_${version} module/tariffs.cpp)
  target_compile_definitions(tariffs_${version} PRIVATE VERSION=${version})
endforeach()
foreach(version 1 2 3)
  tagwarden_module(standing_${version} module/standing.cpp)
  target_compile_definitions(standing_${version} PRIVATE VERSION=${version})
endforeach()
add_library(slow_syncs MODULE module/slow_syncs.cpp)
set_target_properties(slow_syncs PROPERTIES CXX_VISIBILITY_PRESET default)
# It is loaded ahead of a sanitizer's runtime.
target_compile_options(slow_syncs PRIVATE -fno-sanitize=all)
tagwarden_tests(code tw_launch tw_client nlohmann_json::nlohmann_json)
target_compile_definitions(code_test PRIVATE TAGWARDEN="$<TARGET_FILE:tagwarden>"
                                             VERSIONS="$<TARGET_FILE_DIR:versions_1>"
                                             SLOW_SYNCS="$<TARGET_FILE:slow_syncs>"
                                             COUNTING_MODULE="" BOOKS_MODULE="")
add_dependencies(code_test product slow_syncs versions_1 versions_2 versions_3 versions_4 versions_5
                 stays_1 stays_2 stays_3 stays_4 stays_5 stays_6 stays_7 till_1 till_5 till_6 till_7 till_8
                 tariffs_1 tariffs_2 tariffs_3 tariffs_4 standing_1 standing_2 standing_3)
