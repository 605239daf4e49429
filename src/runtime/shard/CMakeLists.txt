tagwarden_library(shard PARTS clock incidents lead move recover retain serve USES tw_link tw_module tw_protocol tw_replication)
