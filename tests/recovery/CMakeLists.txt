tagwarden_tests(recovery tw_sim)
