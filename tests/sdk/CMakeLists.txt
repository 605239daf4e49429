tagwarden_tests(sdk Tagwarden::sdk)

set(refusals "captures nothing" "State by reference" "each Writer in writes" "sees a const State" "writes actions only"
             "keep a count instead" "open or initial is a hook" "fail_safe.*private" "using Base::migrate")
add_test(NAME sdk.Compiler.RefusesCarelessHandlers
         COMMAND sh -c [[errors=$("$1" -std=c++20 -fsyntax-only -I"$2" refused_handlers.cxx 2>&1 | grep error:); shift 2
                         for text; do echo "$errors" | grep "$text" || exit 1; done]]
                 sh ${CMAKE_CXX_COMPILER} ${PROJECT_SOURCE_DIR}/include ${refusals}
         WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})

add_test(NAME sdk.Compiler.GivesCharactersOneSchemaOnEveryArchitecture
         COMMAND ${CMAKE_CXX_COMPILER} -std=c++20 -fsyntax-only -funsigned-char -fshort-wchar
                 -I${PROJECT_SOURCE_DIR}/include ${CMAKE_CURRENT_SOURCE_DIR}/unsigned_chars.cxx)

# An installed SDK's headers are system headers.
add_test(NAME sdk.unlisted_enumerators
         COMMAND sh -c [[errors=$("$1" -std=c++20 -fsyntax-only -isystem "$2" unlisted_enumerators.cxx 2>&1 | grep error:)
                         for name in above below between alone; do echo "$errors" | grep missed_$name || exit 1; done
                         ! echo "$errors" | grep -v missed_]]
                 sh ${CMAKE_CXX_COMPILER} ${PROJECT_SOURCE_DIR}/include
         WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
