tagwarden_library(metrics USES tw_report tw_shard ${PROMETHEUS_LIBRARY})
