tagwarden_library(net PARTS datagram stream USES tw_framing tw_protocol tw_shard)
