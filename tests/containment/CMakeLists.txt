tagwarden_module(misbehaving module/misbehaving.cpp)
tagwarden_module(mended module/misbehaving.cpp)
target_compile_definitions(mended PRIVATE MENDED)
tagwarden_module(stray module/stray.cpp)
tagwarden_tests(containment tw_launch tw_containment)
target_compile_definitions(containment_test PRIVATE TAGWARDEN="$<TARGET_FILE:tagwarden>"
                                                    COUNTING_MODULE="$<TARGET_FILE:mended>"
                                                    STRAY_MODULE="$<TARGET_FILE:stray>"
                                                    MISBEHAVING_MODULE="$<TARGET_FILE:misbehaving>")
add_dependencies(containment_test tagwarden misbehaving mended stray)
