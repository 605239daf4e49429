tagwarden_library(net USES tw_framing tw_protocol tw_shard)
