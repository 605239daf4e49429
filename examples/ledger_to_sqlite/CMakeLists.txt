add_executable(ledger_to_sqlite main.cpp)
target_link_libraries(ledger_to_sqlite PRIVATE Tagwarden::client SQLite::SQLite3)

if(TAGWARDEN_TESTS)
  add_test(NAME ledger_to_sqlite.crashes COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/crashes_test.py)
  set_tests_properties(ledger_to_sqlite.crashes PROPERTIES TIMEOUT 600 ENVIRONMENT
                       "TAGWARDEN_BUILD=${PROJECT_BINARY_DIR};PYTHONPATH=${PROJECT_SOURCE_DIR}/examples/port")
endif()
