tagwarden_library(replay USES tw_shard)
