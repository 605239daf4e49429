tagwarden_library(metrics USES tw_health tw_report tw_shard ${PROMETHEUS_LIBRARY})
