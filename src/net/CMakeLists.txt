tagwarden_library(net USES tw_protocol tw_shard tw_trust)
