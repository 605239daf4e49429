tagwarden_library(net USES tw_courier tw_os tw_protocol tw_shard)
