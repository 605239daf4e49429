tagwarden_tests(many_nodes tw_gather tw_sim)
