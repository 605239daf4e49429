tagwarden_tests(sdk Tagwarden::sdk)
