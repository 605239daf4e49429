tagwarden_library(sim USES tw_shard tw_net tw_storage_sim tw_audit tw_config)
