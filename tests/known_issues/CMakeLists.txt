# Each script compiles its own modules, as a user would. This target is never built: it shows them to clang-tidy.
file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
add_library(known_issue_modules OBJECT EXCLUDE_FROM_ALL ${sources})
target_link_libraries(known_issue_modules PRIVATE Tagwarden::sdk)
target_compile_definitions(known_issue_modules PRIVATE VERSION=1 SLOW_MS=10)
