tagwarden_tests(recovery tw_sim tw_client tw_health)
