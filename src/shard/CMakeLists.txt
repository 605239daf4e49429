tagwarden_library(shard USES tw_link tw_module tw_protocol tw_replication)
