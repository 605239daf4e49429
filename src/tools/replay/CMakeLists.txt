tagwarden_library(replay USES tw_module tw_shard)
