tagwarden_library(net USES tw_framing tw_os tw_protocol tw_shard)
