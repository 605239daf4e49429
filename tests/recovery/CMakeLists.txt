tagwarden_tests(recovery tw_sim tw_change tw_client tw_health)
