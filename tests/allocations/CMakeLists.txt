tagwarden_tests(allocations tw_sim)
