tagwarden_library(simulate USES tw_config tw_directory tw_module tw_shard)
