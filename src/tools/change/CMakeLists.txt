tagwarden_library(change USES nlohmann_json::nlohmann_json tw_audit tw_config tw_folder tw_module tw_plan tw_replication tw_shard)
