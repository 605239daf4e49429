tagwarden_tests(many_nodes tw_apply tw_gather tw_sim)
